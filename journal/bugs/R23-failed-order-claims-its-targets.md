# R23: an order that a loss has failed claims to refuse its targets

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The signed receipt had the scope `targets`, and a write of a target got 201.

**Cause.** The covers that refuse a target were lost with its purge, and nothing checks which remain.

**Fix.** A failed order that stands has the scope `partial`. `"standing":false` would be wrong too, because the remaining covers refuse writes until the release.

**Test.** `OrderAfterLossTest.acceptedLossFailsTheSavedOrdersAndNoLaterOne`.
