# The heap of the key table

**Problem.** A document took 97 B of heap, against a target of 48. The store's part was up to about 73 B.

| Part, in bytes for each key (calculated) | Before | After | Change |
|---|---|---|---|
| Key and digest | 24 | 24 | |
| Position, size and flags | 16 | 8 | A 16-bit index replaces the upper bits of the position. Records from 16 KiB use an overflow table |
| Sequence | 8 | 4 | The same kind of index |
| Change list | 9 | 7 | 16-bit distances |
| Hash table | 5.7-11.4 | 5-10 | Load factor 0.8 |
| References to archives | Up to 8 | About 0 | A hash table. With arrays, one archive cost 2 KiB for its 256 ordinals |

Nothing moved off the heap.

**Rejected.** Truncated positions and sequences, which would fail silently in a very large or old log. A full dictionary only costs memory.

**What remains.** Half of the rest is the key and the digest. Without them, every quorum read would need the disk on two copies, and every search hit a read for its order.
Moving the entries off the heap would meet most of the target by its wording, but save no memory, so it was not done.
