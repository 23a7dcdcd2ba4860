# K2: the shared flush could lose saved writes

**Found by** a review of the journal and of the kernel's documentation, by a model. No loss was observed.

**Cause.** A group commit, and the eraser's sync, synced one file for all. That suffices only while the other files' extents do not change, and one `FIEMAP` call
at the start does not prove that: `e4defrag` replaces extents at any time.

**Fix.** The write-backs still overlap, and then each file is synced. The `FIEMAP` test is gone.

**ext4 without a journal.** In the kernel's source, the first version of `ext4_fsync_nojournal` (2019) returns before it requests a flush if the inode is clean, as after an overwrite.
The version of 2023 always requests one. By their dates, these patches belong to Linux 5.5 and 6.5. In between, each sync on such a file system is now followed by `syncfs`, which always flushes
(`ext4_sync_fs`). Refusing to start would have stopped existing installations. No affected kernel was available, so only the detection is tested.

A failed mapped read is [N123](N123-failed-mapped-read.md).

**Cost.** `group-commit.md` measured 569 us of CPU for four files with a sync each, against 252 us with one. A group also waits for its flushes in sequence.

**Tests.** `CommitQueueTest.syncsEachFileAfterAllWriteBacksAndBeforeAnyCompletion`, `OverwriteSupportTest`, and in `LinuxFileSystemTest`,
`syncOfSeveralFilesSyncsEach`.
