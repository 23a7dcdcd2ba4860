# Failed syncs, torn blocks and freed blocks

The simulated disk had atomic sectors, and a failed sync left its sectors dirty, so that the next sync wrote them.
Linux marks them clean instead. The tests therefore could not see the first two problems. The simulated disk now
does both, and tearing is a random fault.

## A failed sync

A restarted process replayed a batch from clean cached pages that the device lacked.

| Option | Outcome |
|---|---|
| Write the last batch again | Misses failed wipes, which recovery skips if the cache shows zeros, and may tear a saved batch |
| Drop all cached pages at each start | Every restart would serve from a cold cache |
| Drop them only after a recorded failure | A kill may come between the failure and its record |
| Drop the segments that are not wholly between the start and the marker's position | Chosen. A failure invalidates the marker, so then all are dropped |

A related hole, found by reading: Linux reports a write-back error once to each open file description, and the
eraser synced through the description that commits used. It could consume a commit's error. Commits now have their own.

## A torn block

A commit rewrote the block in which earlier commits ended, and replay took the damage for a torn tail.

| Option | Outcome |
|---|---|
| Treat unexplained bytes in the tail as a loss | Misses a block of zeros, and loses the data anyway |
| Record the synced position in a second location | A second device write for each commit |
| Pad each batch to a block boundary | Chosen. The padding is in the commit record, so no reader changed |

Commits write as many blocks as before, but the log grows faster, and so does compaction's work: by 2 to 4 KiB for each
commit, at most 2 MB/s for a worker under load. A node with 1,400 commits and about 2,100 changes per second wrote
9.0 MB/s of commits.

Damage to the very last batch still looks like a torn write. So an idle or closing log appends an empty batch, and a start
records the replayed end in the manifest. A torn overwrite of the eraser can still damage neighboring records. Checksums
detect that, and the copy refetches them.

## On a real device

`DeviceFaultTest` runs a node on ext4 on a loop device. Its image is a sparse file in a tmpfs: punching out the zero blocks and
shrinking the tmpfs makes the kernel fail the next commit. A preloaded library would fake the error code, but not the page cache's behavior.

| Removed fix | Result without it |
|---|---|
| The commit's own file description | A commit succeeds after the eraser's sync has consumed the error |
| Dropping cached pages at the start | The retry gets 409, and after a reboot the node reports lost saved changes |
| Padding | Documents that were saved before the torn commit answer 404 |

All three pass with the fixes. They need root, so `bin/test` has a portable check of the first: `O_APPEND` on the eraser's description must not affect a commit.

## Replaced directories

A node that came back on another directory without `declare-lost` left a disk that no receipt named.

| Option | Verdict |
|---|---|
| Register a directory id in the metadata | A commit for each first start, and a node without a Raft majority stores documents before it can register |
| Each worker records evidence in its own log | Chosen. The audit reports it, and a cluster property keeps it after the node has left |

| Evidence | Finds |
|---|---|
| The marker's or a peer's proof of lost state | An empty or older directory |
| The inode number and creation time of the identity file differ from those in the log | A current copy, which loses nothing |
| They differ from those in a marker | The mount point that a node used while its disk was unmounted |

The property is committed only once the node's copies serve. Otherwise three older directories would advance the metadata, and the latest ones would then count as rolled back.
A block-level clone of a current disk is undetectable, like any snapshot: a node that starts on it reads the same bytes as on the original. So is a mount
point whose copies never recovered, after a reboot. A log whose end was destroyed in place looks like an older directory, so its node is named too.

## Replaced files

A rename frees the blocks of its target. Overwriting through a handle that stays open is not crash-safe, and
`RENAME_EXCHANGE` is missing on several file systems. `AtomicFile` renames the old file aside first, and reverts that
after a crash. It relies on the file system's journal to keep the two renames in order. Users' files, such as backups, are only
unlinked, because they may have hard links.

## File systems that keep overwritten data

With `tune2fs -o journal_data`, the mount table showed no `data=journal`; only `/proc/fs/ext4` did. A node on such an image
listed itself in its receipt. Unknown types, such as a container's overlay, are [flagged too](bugs/J7-unknown-file-system-counts-as-erased.md).

## The systemd unit

The test machine runs no systemd. An unprivileged node ran the main workload under a seccomp filter built from the unit's
`SystemCallFilter`, and `strace` showed no call outside it. That run preceded the use of `sync_file_range`, which the filter
includes, and did not reach `mincore`. A later `strace` of a TLS node under the main workload, a compaction, an order and an upload
showed 101 distinct calls, including those two, and all are in the filter. The unit's other restrictions were not tried.

## Power loss and EIO in the fault scenario

SIGKILL keeps the page cache, so no scenario lost unsynced data. `faults --device-faults` puts each data directory on a loop-mounted ext4, and calls `EXT4_IOC_SHUTDOWN` without a flush of the journal.
That discards unsynced data and fails all later I/O. For a power loss, the node is paused first, so that it observes no error, and its markers are deleted.
It does not tear or reorder sectors, which only the simulator does.

Runs on three and four nodes, with 44 such faults, found no violation. 20 of them interrupted an order, a restore, a deletion or a move, or followed the state `erased`.
`LoopDiskTest` checks that the fault does lose an unsynced write.
