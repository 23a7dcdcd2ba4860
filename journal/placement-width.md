# Routing queries by load, and wider placement

**Problem.** A global search needs one node of every replica set, so the slowest set limits all searches. On [sixty nodes](where-the-time-goes.md) the median server had idle cores.

## The study

A separate simulation of sixty nodes, fitted to that run, had speeds that differ by a factor of two, and a tenth of the nodes at 30 to 50%. *Width* is the number of a node's peers. Means of 12 seeds:

| Design | Goodput at 1,600 searches/s | p99 at 400/s, ms | Calls for each search |
|---|--:|--:|--:|
| Width 2, the nearest copy | 455 | 1,780 | 21 |
| Width 2, C3 | 458 | 1,965 | 21 |
| Width 2, load reports; the same for each shard | 463; 457 | 1,238; 1,547 | 20; 51 |
| Width 2, load reports, tied calls | 410 | 958 | 40 |
| Width 4; width 8, the nearest copy | 481; 475 | 2,496; 2,840 | 24; 31 |
| Width 4; width 8, load reports | 547; 632 | 556; 183 | 30; 39 |

Moving shards off slow nodes raised goodput from 386 to 626 if they stayed slow, and only from 410 to 425 with episodes of 30 s. So `purgedb node share` is a command, and nothing moves by itself.
C3, routing for each shard and tied calls were not built.

## What was built

- **The nearest copy stays the first choice.** The study drew every copy at random, which sends two thirds of all calls to other zones. Here a copy below the mean capacity passes on only its excess, so equal nodes exchange nothing.
- **The queue is measured by Little's law,** as pending time for each finished call. That includes barriers and searches on other threads, and rises while nothing is answered.
- **Sets are mixed within groups** of two or four, by exchanging copies between shards that are equal modulo 4. Every node and, with up to four workers, every worker keeps its number of copies.
  A ring of offsets would let load spread further, but cannot keep both an exact width and those counts with 6.4 shards for each set. A cluster of twelve is exactly one group of width 8.
- **A share of copies is an offset** to a node's counts. With weights instead, the planner's two levels (each database, then the totals) can undo each other's moves for ever, inside the Raft state machine.

## The study's formula oscillated

These runs have the real router, reports and placement on twelve simulated nodes, in front of FIFO servers whose time is proportional to a call's shards. Each cell has three seeds.

The study's capacity falls with the square of the queue. With the delay of real reports, equal nodes at 80% load passed their queues back and forth:

| Exponent, tolerance, time constant | Median search, ms | p99, ms |
|---|---|---|
| No reports | 32, 35, 35 | 115, 115, 225 |
| 2, 0.9, 300 ms (first version) | 46, 65, 50 | 170, 205, 195 |
| 2, 0.9, 100 ms | 57, 70, 67 | 178, 213, 186 |
| 2, 0.6, 300 ms | 32, 35, 38 | 119, 127, 155 |
| 1, 0.9, 300 ms | 35, 39, 39 | 128, 140, 157 |
| 1, 0.9, 1,500 ms | 32, 35, 35 | 118, 115, 167 |
| **1, 0.7, 100 ms** | 32, 35, 35 | 115, 122, 153 |

With the last one, medians of the seeds, without and with reports. The healthy capacity is 150 searches/s:

| Case | Width 2 | Width 4 | Width 8 |
|---|---|---|---|
| One node at a third of its speed, 65% load: p99, ms | 282, 247 | 240, 174 | 161, 168 |
| The same, 160% load: goodput | 116, 116 | 132, 133 | 140, 140 |
| One node dead, 60% load: p99, ms | 189, 166 | 105, 101 | 70, 70 |
| The same, 160% load: goodput | 100, 100 | 116, 123 | 131, 137 |
| One zone at a third of its speed, 60% load: p99, ms | 787, 456 | | |

Against the study, width gains here by itself, since hedges and backlog notices already move load. The reports add most where no call is late beside the others of its query.

**A stalled copy.** At 300% load, while one zone holds each call for 5 s and then declines it ([C12](bugs/C12-searches-collapse-in-overload.md)), the reports alone lowered goodput from 103 to 90, with a median of 11.7 s either way.
Counting a node that reports over 1 s as backlogged, while any node sends notices, gives a goodput of 100, which is all that two zones can, a median of 1.1 s and a p99 of 4.2 s.

## Real processes disagree, on cheap searches

Twelve nodes of one worker, each on two cores of an otherwise idle 32-core AMD EPYC guest, on loopback. 60,000 documents, q=26, `--query-factor 20`, an open loop at 60% of a closed loop's rate, and windows of 4 or 5 s.
The slow node is stopped for 14 of every 20 ms, and steering is on. This build had the first formula. Medians of three runs, with `query_routing` set to `nearest` and to `load`:

| | Width 2 | Width 4 | Width 8 |
|---|---|---|---|
| Healthy: median search, ms | 17, 17 | 18, 20 | 21, 21 |
| Healthy: search p99, ms | 75, 70 | 72, 84 | 82, 62 |
| Slow node: median search, ms | 24, 24 | 34, 40 | 34, 37 |
| Slow node: search p99, ms | 87, 87 | 116, 176 | 114, 180 |
| Healthy: median read, ms | 5.3, 5.2 | 5.5, 5.8 | 6.2, 6.4 |
| Socket writes for each request | 2.7 | 3.3 | 3.8 |

No request failed, and no answer was wrong. With so few documents a call's fixed cost outweighs its shards, so every further call is a loss. The window with `load` always came first after the fault, which may account for part of its p99.
The stopped node's wait before it reads a call was missing from its report; it is now added. The final formula was not timed on processes.

**Decision.** Routing by load is on: it ties at width 2 on processes, and gains in the simulator. The default width stays 2, because the gain needs searches whose cost is in their shards, and it doubles or quadruples the chance that two failed nodes share a shard.
Both need a run on separate machines with full-size data. Rebuild times by width were not measured.
