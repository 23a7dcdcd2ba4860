# Two copies that lost saved state

## Problem

A recovering copy synced from both peers and then served. It never asked whether those peers were intact. With two
empty directories, as after a failed mount, both copies took the state of a third that had missed a purge, and
`status` reported convergence. Three directories that were rolled back together did the same, although each marker
proved the rollback. A directory that its marker called current, but whose peers knew a later incarnation, was
refused every pull and stayed `serving` for ever.

## Evidence of a loss

| Evidence | Finds | Misses |
|---|---|---|
| The store's checksums and manifest | Damage | A complete older directory |
| The marker | Any other directory, on all nodes at once | Anything after a reboot |
| A peer's incarnation of the copy, or its cursor beyond the copy's sequence | Empty and old directories after a reboot, and a marker that is itself old | A rollback of all three copies |
| A node that was declared or removed as lost | The second loss that an operator creates | |

All four are used. A copy persists the result until it has recovered, and takes no incarnation while a peer has lost
state too. The decision is repeated every period, so one remounted directory ends the refusal without a command.

| Option | Verdict |
|---|---|
| Refuse to start the node | It would stop the shards that can recover, and `status` could not explain it |
| Keep the marker untouched during a refusal | The marker covers a worker, and its other shards need a new proof |
| Move the proof to three spare fields until the worker is complete again | Chosen. The real directory matches them, and counts as after a reboot |
| Let each copy judge its peers by the third copy's cursors | The answers are from different times, so a busy peer looks rolled back |
| Let a copy that lost state wait until both peers have an incarnation | Chosen. Each copy judges only itself |

## Wrong guesses

- **Every marker is evidence.** A mount fails at boot, so the first marker belongs to the empty directory. It then
  accused the real one. A marker now counts only once all copies of its worker have recovered, and only for its cluster id.
- **A peer's higher incarnation proves a loss.** Copies announced an incarnation before it was durable, so a power
  loss during a cold start would have looked like three losses. A copy now pulls only after that sync.
- **The preserved proof applies at each unproven start.** A recovered copy then counted as lost again after an I/O
  error (1 of 400 seeds). Each copy records the proof that it has handled.
- **Waiting for the peers cannot deadlock.** They wait for the handover of a move's target (3 of 400 seeds), which
  is therefore exempt. That is safe, because a peer that finds its loss later still sees the target's.

## Reports

A copy was `serving` unless it knew of a backlog, and a failed fetch cleared that knowledge. So a full disk, or a
copy that no peer answered, looked converged. Stored flags are only as recent as the last round, so `status` and
`safe-to-stop` now start rounds and report what those prove: a complete one with a serving peer, and an answer from each
other peer. That also finds two remaining copies that cannot reach each other. `/_up` looked only at connections, and
now fails after 2 s without a serving peer.

The purge feed derived `has_more` from a *change* of the set of copies that it still had to read. If such a copy
was down, the set stayed the same, and the feed reported its head. It now answers 503 once it has nothing else to return.

## Why the simulator missed these

| Gap | Now |
|---|---|
| It damaged one node at a time, since only that is promised | Up to three nodes start on empty, copied or swapped directories. The real ones return, so every checker still applies |
| Each node had one path and one marker, so a marker was never wrong | A node returns to a former machine with its former marker |
| `declare-lost` bypassed the command, and only in scripts | The command runs against a node that is only cut off |
| Convergence was read from the stores, never from `status` | `ReportsMatchTrueState` polls the reports in every run |
| The feed was checked at the end, and a later 410 excused an omission | Each `has_more: false` is checked |

Simulating swapped directories showed that only the data directory had an identity. Two swapped worker directories
would have erased each other's copies, so each now has one too.

## Limits

All three copies rolled back to the same time, with a reboot, leave no evidence. Nor do two, if the third never saw
them beyond that state.
