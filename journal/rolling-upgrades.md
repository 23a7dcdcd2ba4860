# Rolling upgrades

**Problem.** The handshake required equal protocol versions, and every release so far changed a message. So every upgrade stopped all nodes.

| Option | Result |
|---|---|
| Negotiate a version for each connection | Not built. It covers messages but no files, and a forwarded message would need conversion at each hop |
| Self-describing messages (Protocol Buffers) | Not built. It makes added fields cheap, but an old node that ignores a new field of a purge gives a wrong answer, so a gate is needed anyway |
| One committed feature level for messages and files | Built |

The level is the protocol version, and 0.5.0 supports only 5. The handshake keeps its size and puts the width of the range into the upper half of the version field, so 0.4.0 still logs a version mismatch.

**Why the raise has three steps.** With a check and a commit, an operator can roll a node back between them. That node has open connections, and may get a new message before the metadata that would stop it.
So each node first stores the new level as its minimum, in a file that the former release understands. Storing without a check first would cut off every node that is not upgraded yet.

**Test.** `bin/scenario rolling-upgrade` patches this release into a next one, in which every request between nodes has a further leading byte, and every document record another type code.
At 1,000 requests/s with 20,000 documents, one run on a busy machine had 0 failures in 31,429 requests through running nodes, over six restarts, and a read p99 of 7 to 9 ms.
The count omits the seconds that overlap a node's own restart.

**Not covered.** The scenario changes neither the format of the metadata nor that of an index.
A release that adds a level must pass `FeatureLevelService.getLevel` to its encoders; this one has no such encoder.

**Under load.** One run with `--documents 200000 --rate 8150`, a replica set's share of the target, had three nodes of 2 workers and the generator on 8 reserved cores. None of 790,046 requests through running nodes failed, and the copies were identical.
Read p99 was 100 to 136 ms, and 315 ms in the worst second; no control was recorded. The scenario restarts each node as soon as `safe-to-stop` permits, while the previous one still compiles.
It first failed because its patch named a line that had moved to `MessageSender`.
