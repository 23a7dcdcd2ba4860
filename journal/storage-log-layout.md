# Storage: the layout of the log

**Problem.** `put` must know a record's address at once, because the next record of the key links to it.
Segment files are prepared in the background, have different sizes, and may be smaller than a document
or an atomic batch.

| Option | Outcome |
|---|---|
| Address = (segment, offset); a record stays in one file | `put` would have to wait for a file or predict its size, and large batches need special segments. Not built |
| The log is one byte stream, and files back ranges of it | Chosen. A position is a counter. A record that spans two files costs an offloaded read, once for each segment |

Compaction then is "move the start and zero the range", and a segment before the start is all zeros,
ready for reuse. The start is a record boundary, so it needs a manifest. The manifest has two slots that
are overwritten in place: a temporary file and a rename would need free space on a full disk.

**Torn tail or damage.** Only one batch is in flight, so a batch with a successor was synced. Replay
verifies payloads only in the last batch, and nothing is zeroed until its batch has a synced successor
(`awaitSeal` writes an empty batch if needed). With `awaitSync` in its place, the crash test fails.

**Purge record and registry entry are two records.** The first plan was one record that loses its id
later. With two, erasing a body and erasing an id are the same walk over links, and compaction has no
special case. The permanent record is 33 to 43 B against the goal of 24 B: key 16, checksum 4, framing 4,
handle and ordinal 2 to 5, sequence 2 to 5, covers and versions 5 to 9. Its digest is recomputed in replay.
Older entries move to [registry files](registry-files.md).

**Settings are not moved.** Checkpoints, attributes and counters are small, so compaction and snapshots
append all of them again, and no table tracks their positions.

## What the tests found

- A key that was forgotten because of a damaged archive kept its intact body, and nobody would purge a
  document that appears absent (4 failures in about 1,200 bit-flip seeds). Forgetting now forces a wipe.
- After the last purge record was lost to damage, the next purge reused its sequence, which the eraser's
  checkpoint had passed, and was never erased (1 failure within 8,400 seeds).
- Of 8 safety steps removed in turn, the 60 default seeds caught 4: the syncs of commit and eraser, the
  seal, and the repeated wipe at start. The others (the link from a moved copy, zeroing the torn tail, the
  sync at start, the eraser's wait for a wipe) needed the scripted `SegmentStoreCrashStepTest`.
