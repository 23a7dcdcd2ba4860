# N356: an idle node stops at the limit of open files

**Found by** an independent test of the fix for [N353](N353-descriptor-limit-rebuilds-index.md), run by a model.

**Symptom.** A node whose limit was exhausted for about a second exited with "Mount point not found".

**Cause.** Each periodic measurement of the free space looked up the file store, which opens `/proc/mounts`. A failed measurement stops the node.

**Fix.** The lookup happens once for each directory. `File.getUsableSpace` was rejected, because it reports every error as a full disk.

**Second fix.** A node that needed a new log or registry file at that moment still stopped. A store or index that cannot open a file or sync a directory now closes half of its idle descriptors, and repeats the call.

**Limit.** The node still stops if that store has no idle descriptor, or if a directory listing or a file of the metadata needs one. A reserve of descriptors for the whole process remains to try.

**Cost.** None.

**Test.** `FreeSpaceTest`, and `OpenStoreFileTest.exhaustedDescriptorsAreTakenFromIdleFiles`.
