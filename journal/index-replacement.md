# Replacing an index without an outage

**Problem.** A changed definition got a new id, and the former index was erased at once. Searches and sorted queries got 503 for the whole build.

**Design.** The former definition stays in the database's index list with a role. Copies ignore roles, so feeding, purge checkpoints, erasure, audits and moves reach it without new code. A query names one index id, so all shards use the same.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who switches | The periodic index audit, by one idempotent command that names both ids | Each copy by itself: shards would mix two analyzers, and bookmarks would break |
| When | Every copy in service is ready | One copy of each shard: the loss of that node would bring the outage back |
| Erasing the former index | A second command, a minute later | With the switch: running queries, streams and nodes with older metadata would fail |
| Small databases | The edit tries the switch before it responds | Waiting for the audit: a program that edits and then searches would get the former definition for 10 s |
| Limits | Count only current indexes | A database at its limit could replace none |
| A purge of a revision of the design document | Drops the predecessor | Its definition may stem from that revision |

## Mistakes

- A search that repaired a lost metadata update answered from the former index, because only edits tried the switch. An existing test showed it, but had not been run before the change was merged.
- The test that the switch waits for the slowest copy passed when only the first copies were asked. Its slow node now holds no first copy, and the test fails with that mutation.

## Measurements

At 200,000 documents a replacement took 4.4, 9.8 and 4.6 s, which includes up to 10 s until the next audit. None of 2,410 searches failed.
At a load average near 100, searches took 130 to 300 ms during a build, against 6 to 18 ms before. A build of an unrelated index did the same, and slowed point reads from 2.4 to 45 ms, so the cause is probably the lack of cores.
In the quieter runs the mean over the whole replacement was 6 to 7 ms, and in a busy one 77 ms. It was not measured on an idle machine.

`IndexReplacementTest` runs restarts, isolated nodes and refused commands on simulated nodes with an in-memory metadata service. `CommandSplitTest` runs the new command on Raft. The history checker does not replace indexes yet.
