# N380: two empty voters continue a stale history, which erases a database

**Found by** an independent test of the core, run by a model. 0.3.0 passes the same case.

**Symptom.** One of three nodes missed a new database and a revocation. The other two rebooted on empty mount points. After the remount, both erased the database, and the revoked grant applied again.

**Cause.** Only markers proved lost versions, and a reboot erases them. So the empty voters continued the stale log. Store registrations, which 0.3.0 lacks, raised its version above the real one, and caches compare only versions.

**Fix.** The recovery waits while a majority of the voters has neither Raft state nor a proven cache, until a disk returns or `accept-loss` runs. That command skips 65,536 versions, and the cluster property `_accepted_loss_version` releases the other voters.

**Limit.** See [N381](N381-undetected-metadata-fork.md).

**Cost.** After the real loss of two voters' disks and markers without `declare-lost`, `accept-loss` must run once for the metadata and once for the shards.

**Test.** `MetadataHistoryTest.groupWaitsForUnmountedDisksAfterAReboot`, and the three tests after it.
