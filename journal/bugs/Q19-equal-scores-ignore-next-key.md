# Q19: hits with the same reported score ignore the next sort key

**Found by** an independent test, run by a model.

**Symptom.** `order` had equal scores whose second values were not sorted.

**Cause.** The rank used a double, and the response a float.

**Fix.** The response has the double. Rounding the rank instead would change the order between releases in one cluster.

**Test.** `SearchHitOrderTest.hitsWithTheSameReportedScoreFollowTheNextKey`.

**Cost.** A score has up to 17 digits.
