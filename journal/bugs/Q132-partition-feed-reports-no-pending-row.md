# Q132: a partition's feed says `"pending":0` before its end

**Found by** a reading of the code by a model, and reproduced in a simulated cluster.

**Symptom.** A filtered feed reached its `limit` in a batch that large documents had cut short, and reported no pending row although two followed.

**Cause.** A scan of few recent changes uses no index, so it knows no members of the partition, and counted only those.

**Fix.** An unfinished scan reports at least 1 while an untested change follows.

**Cost.** That change may belong to another partition, in which case the next page is empty.

**Test.** `BatchBoundaryTest.pendingIsPositiveIfAPartitionsBatchEndsAtItsSizeLimit`.
