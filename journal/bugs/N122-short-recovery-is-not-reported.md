# N122: a short recovery is not reported

**Found by** a failure of `StatusPageTest`, run by a model.

**Symptom.** After a node had refilled an empty disk, the page said that no node had had to catch up.

**Cause.** Copies were sampled once a second, and a recovery can start and end between two samples, or before the first.

**Fix.** The start of a recovery starts the measurement.

**Cost.** None.

**Test.** `ShortRecoveryTest`.
