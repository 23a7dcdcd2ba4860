# N11: an overload refused verify and starved backups

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Beside 400 clients that ran scans, most steps of `verify` got 503, and a small backup did not finish in 90 s.

**Cause.** Administration below `/{db}` counted as ordinary queries.

**Fix.** A query route that needs an admin is not shed, has the slots and request pool of its caller, and reserves its batches in `admin_result`. It keeps its work class, so it does not overtake point reads.

**Cost** (reasoned, not measured). The shares add up to 10% more of the heap.

**Test.** `ResourceIsolationTest.queriesThatFillTheirSlotsAndMemoryDoNotBlockAdministration`.
