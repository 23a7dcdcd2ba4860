# M214: after a reboot on a full disk, reads and purges got 503

**Found by** an independent test, run by a model.

**Symptom.** Another program had filled the voters' disks, and the machines were rebooted. Reads and purges got 503 until space was freed, although purges are a remedy for a full disk.

**Cause.** A voter replaces its file to start a term, and no space was reserved for that. After a reboot, only a leader can validate the cached metadata.

**Fix.** Each node keeps `metadata/reserve` (`StateFileReserve`). A replacement that finds no space frees as much as it needs, and the reserve takes back the blocks of the replaced file.
The log's ready segments were rejected as the source: they belong to the workers, and purges need them.

**Still open.** A program that keeps writing can take the freed blocks first. Each attempt then costs the reserve one file's size. A node whose disk is full at its first start of 0.6.0 has no reserve yet.
Both end when space is freed. What remains to try: for the first, two preallocated files that alternate, which needs a padded format; for the second, taking a ready segment of a worker.

**Cost.** 512 KiB on each node; with large metadata, three times its size.

**Test.** `RaftMetadataServiceTest.votersElectALeaderAfterRebootsOnFullDisks`. `votersWithoutAReserveElectALeaderAfterARebootOnFullDisks` is expected to fail.
