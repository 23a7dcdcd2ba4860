# The metadata group on MicroRaft

## Problem

Databases and placement need consensus, but document traffic must never wait for it. The group has
to use our transport, files and clock, so that it is authenticated and can be simulated. A voter
with an empty or old disk must not vote from it, which no Raft library provides for.

## Options

- **MicroRaft 0.7** (chosen) takes transport, store, executor, clock and random source as
  interfaces. It declares a Maven plugin as a compile dependency, which brought Maven 2 and an old
  JUnit into the class path and broke test discovery; the POM excludes it.
- **Apache Ratis** was not built. It brings its own threads, RPC and log files.
- **All nodes as Raft learners.** MicroRaft limits the number of learners, and the leader would
  track 600 followers. Instead the submitting node pushes the committed state, and every node polls.
  Pushing from the submitter keeps the promise "usable through any node" across a leader change.
- **A blocking store,** as MicroRaft expects, would stall pings and cache reads during a sync. The
  store is asynchronous instead, and messages, answers and timers wait until it is durable.
- **An append-only log file** was not built. With a snapshot every 64 entries the whole state is
  small, one file format serves log and cache, and recovery transfers the same image.

## Defects in MicroRaft 0.7

The first three came from reading its handlers against the design. The fourth was seen there too
and wrongly dismissed as unreachable; 1 of 500 fault seeds reached it. `RaftMessageGuard` corrects
them at the message boundary, and uses `RaftNodeImpl`, so check it on any upgrade.

| Defect | Effect | Fault seeds of 20 that fail without the correction |
|---|---|---|
| A success response from an earlier term updates the match index | A commit without a majority | 0 |
| A pre-vote stays open when a leader of the same term appears | After a rolling restart, no follower campaigns when the leader fails | 11 |
| An append that follows the snapshot index is rejected if the follower has later entries | The follower stays behind | 1 |
| The commit index is lowered to the end of a short request | An assertion fails | 0 |

Random faults find these too rarely, so each has a scripted test in `RaftMessageGuardTest`, which
fails when its correction is removed.

The leader also never lowers a follower's match index, so it cannot repair a follower that lost its
log. Recovery therefore copies a whole image before MicroRaft starts, instead of joining as a
non-voter and catching up.

## Exactly-once commands

The state machine remembers the last 1,024 outcomes. A bounded table alone would apply a very late
retry twice, so a proposal carries a version that was committed before its first attempt, and is
ignored if outcomes since then have been dropped. Failures are remembered too, or a delayed attempt
could succeed after the client saw a 4xx. The read that supplies the version also refuses commands
that would fail, so the common "create if absent" costs no log entry.

## A log that lost committed entries

If one voter is declared lost and another has an empty disk, the third may lack committed entries that
other nodes have cached. Its group would reuse their versions, which are database ids, so a new
database could adopt the copies of a lost one. Skipping versions avoids that, but still erases the lost
database. Instead a new leader whose log does not lead to its cache commits that state under an unused
version.

At first only `declare-lost` spread the newest cache, and only among the reachable nodes. Rolling back all
voters, which no voter can tell from a power loss, still reused versions.

| Option | Verdict |
|---|---|
| Jump to a version derived from the clock after a recovery | Safety would depend on a clock, and the lost databases would be erased |
| A random jump, or a new cluster id | Does not order the two histories, so an abandoned cache may win |
| A recovering voter waits for every member's cache, unless a leader serves | Chosen. A dead node then needs `declare-lost` after a cold start, as its shards' copies already did |

With all caches known, empty logs need no refusal either: the group continues from the newest cache.

## Deleted hash keys

The log kept the key of a deleted database for up to 64 entries. Calling MicroRaft's `takeSnapshot`
passed the scripted test, but with a call after a third of the commands, 161 of 800 fault runs failed
with a stale read or no leader, and its log lookups threw; the cause was not isolated. The leader
instead appends 64 empty entries, which causes the regular snapshot. With that after a tenth of the
commands, all of 400 fault runs passed.

## Evidence

1,500 seeds of `MetadataFaultTest` pass. With one mechanism removed:

| Removed | Scripted test fails | Fault seeds of 20 that fail |
|---|---|---|
| Waiting for all other voters | Yes | 0 |
| The marker's sequence check | Yes | 2 |
| Waiting for durability | Yes | 1 |
| The check for a repeated proposal | Not run | 20 |

One run of a temporary harness: all nodes in one JVM on loopback TCP and real files, on a 32-core
machine under other load, creating 100 databases with `q=128`.

| Nodes | First start | Create, median | Linearizable read, median | Idle loop CPU per node, median / max |
|---|---|---|---|---|
| 1 | 0.6 s | 8 ms | 0.4 ms | 0.6 ms/s |
| 3 | 0.8 s | 26 ms | 1.6 ms | 2.5 / 2.8 ms/s |
| 60 | 1.0 s | 54 ms | 1.4 ms | 0.5 / 4.0 ms/s |

On 3 nodes, a command submitted as the leader stopped took 3.8 s.

## Open

- Every change sends the whole state to every node. At 600 nodes and several megabytes, send deltas.
