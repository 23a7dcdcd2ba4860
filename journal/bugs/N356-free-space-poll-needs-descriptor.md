# N356: an idle node stops at the limit of open files

**Found by** an independent test of the fix for [N353](N353-descriptor-limit-rebuilds-index.md), run by a model.

**Symptom.** A node whose limit was exhausted for about a second exited with "Mount point not found".

**Cause.** Each periodic measurement of the free space looked up the file store, which opens `/proc/mounts`. A failed measurement stops the node.

**Fix.** The lookup happens once for each directory. `File.getUsableSpace` was rejected, because it reports every error as a full disk.

**Limit.** A node that needs a new log or registry file at that moment [still stops](H12-many-indexes-stop-all-nodes.md).

**Cost.** None.

**Test.** `FreeSpaceTest`.
