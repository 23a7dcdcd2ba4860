# K10: index terms outlived the deadline on a full disk

**Found by** the developers, who documented it as a limit.

**Symptom.** With no free space, the terms and ids of purged documents stayed in index files.

**Cause.** An erasure pass writes new segments before it erases the old ones. A failed pass was repeated only after half of the deadline.

**Fix.** A pass that fails with an I/O error is repeated after a sixtieth of the deadline. If the disk stays too full for a fifth of it, and the files may hold
purged terms, the index is erased in place and rebuilt.

**Cost.** The copy answers no query of that index during the rebuild, which may wait for space if another writer takes what the erasure freed. After a restart
the age of the purges is unknown, so an index without any may be rebuilt. Reasoned, not measured.

**Tests.** `FullDiskIndexTest`.
