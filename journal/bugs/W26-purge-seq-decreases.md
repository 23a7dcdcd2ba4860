# `purge_seq` decreases after a reboot

**Found by** an independent test of feeds and queries, run by a model.

**Symptom.** It was 100 before a reboot, and 1 after the next purge.

**Cause.** It summed the counters of the sequences, which restart in each incarnation.

**Fix.** Each incarnation after the first adds 2^32.

**Rejected or failed.** The number of registry entries is equal on all copies, but does not grow with a second purge of an id.

**Cost** (reasoned, not measured). The opaque value differs more between copies.

**Test.** `ChangeFeedTest.purgeSequenceGrowsAfterAReboot`.
