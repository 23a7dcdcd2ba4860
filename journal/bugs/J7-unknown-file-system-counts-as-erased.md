# J7: a receipt omits a file system that is not known to overwrite in place

**Found by** a model's review of the journal.

**Symptom.** On an overlay or a network file system, a receipt said `erased` without `unerased_disks`.

**Cause.** `OverwriteSupport` listed the types that keep overwritten data, and trusted all others.

**Fix.** It lists those that overwrite in place: ext2, ext3, ext4, XFS and tmpfs.

**Cost.** A node whose data lies in a container's own layer appears in every receipt. A volume on one of those file systems does not.

**Test.** `OverwriteSupportTest.detectsFileSystemsThatKeepOverwrittenData`.
