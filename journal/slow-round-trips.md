# Catch-up and moves with slow round trips

On busy cores, `bin/scenario faults --moves --rewrites` twice exceeded a wait of 120 s: once for an empty node, and once for two moves in
their pre-copy. The data was 64,000 purged ids and a few thousand documents. It also timed out at `4eeca6a`, so no later
change is the cause.

## Causes

With all processes on 2 cores, a pull took 350 ms on average, and stacks of catch-up had about a tenth of the target's CPU samples.

- **A step had a fixed size.** A copy has one step of 256 purges in flight, and a move's three sources take turns. Each source therefore
  delivered about 170 purges a second, while the workload added up to 156 to each shard.
- **A cut-over required rounds that had started in the last five periods.** Longer rounds prevented it, however current the pre-copy was.
  The simulator reproduces this with a network delay of 400 ms. The logs of the failed run do not show which cause held its moves.

## Changes

A step holds 256 purges for each 10 ms of the previous pull, up to 4,096, so tasks stay short where round trips are. A failure
resets the size. A cut-over counts the end of a round instead of its start.

| 2 cores, one run each, both changes together | Before | After |
|---|---|---|
| Catch-up steps of an added node | 421 in 77 s, unfinished | 97 in 26 s |
| From the expiry of a node's checkpoints to the next fault | 62 s | 19 s |

Documents are still fetched 64 at a time. On these 2 cores, a node needs 45 to 48 s to start.
