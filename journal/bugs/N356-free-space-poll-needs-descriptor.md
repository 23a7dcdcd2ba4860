# N356: an idle node stops at the limit of open files

**Found by** an independent test of the fix for [N353](N353-descriptor-limit-rebuilds-index.md), run by a model.

**Symptom.** A node whose limit was exhausted for about a second exited with "Mount point not found".

**Cause.** Each periodic measurement of the free space looked up the file store, which opens `/proc/mounts`. A failed measurement stops the node.

**Fix.** The lookup happens once for each directory. `File.getUsableSpace` was rejected, because it reports every error as a full disk.

**Second fix.** A node that needed a new log or registry file at that moment still stopped. A store or index that cannot open a file or sync a directory now closes half of its idle descriptors, and repeats the call.

**Third fix.** The node still stopped without an idle descriptor, and if a directory listing, the first durable write of a segment or a new voter group needed one. Every call that opens a file or lists a directory
now waits for a descriptor, as it would for a slow disk (`DescriptorWait`). A store or index first closes idle files. After 30 s the call fails as before, because a restart ends a leak and waiting does not.

**Fourth fix,** after another independent test by a model. The first durable write of a segment took a descriptor and then read the ext4 options through the JDK, which did not wait.
It now reads them first, so one free descriptor suffices, and `DescriptorWait` also recognizes the JDK's error. The test's last step leaves exactly one.

**Rejected on paper.** A reserve of descriptors: a new connection can take the one that was just released, and a lowered limit can exclude them all.

**Cost.** Two system calls before a store or index opens a file or writes durably. At the limit, a search that must reopen a file waits instead of getting 503 at once.

**Tests.** `FreeSpaceTest`, `OpenStoreFileTest.exhaustedDescriptorsAreTakenFromIdleFiles`, and `DescriptorWaitTest.fileOperationsWaitForAFreeDescriptor` in a process with 256 descriptors.
A real node whose limit `prlimit` set to 3 for three periods of 4 s answered all 214 writes, 5 database creations and 5 searches of one run.
