# The memory budget

## Problem

Release 0.2.0 had one counter for request bodies and unread responses, charged after rendering, and one pool of request slots. Under a 1 GB heap,
`_revs_diff` on 256 documents of 4 MiB ended a node, as did 1,000 clients that did not read `_changes`. Unread responses caused 503 for `/_up`.

## Decision

Each pair of pool and work class has a fixed share of the heap and a FIFO queue. The pools are stages, and their order is a lock order: a request
holds its body while it waits for a result batch, which waits for a copy's batch on another node, which waits for a load. With one share per
class, two nodes full of coordinators would wait for each other. Shares are not lent, because memory cannot be taken back from a slow client.
They add up to about three quarters of the heap; no measured case fills more than a few at once, and unsent bytes are outside the heap.

A reservation counts as at most 60% of its share. The first version ran an oversized one alone, which would have blocked every other request
of its class for the duration of one large order.

## What `bin/scenario limits` found

The figures are single runs of 4 s per case, with 48 to 200 large documents, on a shared machine with a load average of 35 to 90 on 32 cores.
They show exits and stalls, and are no measure of latency on a quiet machine.

| Case | Before | Change | After |
|---|---|---|---|
| `_revs_diff` and `_bulk_get` of 4 MiB documents | Node exit in 0.2.0 | Storage reserves large records; `ReadWindow` drops what exceeds a group and reads it again | Probe p99 13 and 6 ms |
| 3,000 unread `_changes` and `_all_docs` of small documents | Node exit in 0.2.0 | 2 MiB per batch; stalled clients are closed under pressure | 17 and 20 ms |
| The same with 4 MiB documents | Node exit with 2 MiB per batch | An estimate from recent chunks of the database and route | Node exit: the 3,000 requests had queued with the old estimate |
| | | The estimate is read at the grant, and starts at 10 MiB after a second without a chunk | No exit, no allocation stall; 24 to 320 ms |
| 3,000 reads of one 4 MiB document | Node exit: each read kept its document while it waited for a digest | The quorum read reserves three times the record | No exit; 631 ms |
| `_purge` of 200 such documents | Each proposal kept its document | The edit reserves it until its verdict | No exit; 381 ms |
| 3,000 new connections | 790 to 2,300 ms with few long tasks, presumably because the probe's new connections queued behind them | A thread that only accepts | 120 to 256 ms |
| 8 MiB of `{}` as `keys` | Allocation stalls, 450 to 530 ms | 2,000,000 tokens at most; one parse instead of two; an earlier collection on a nearly full heap | Still stalls: 410 to 3,100 ms. None of the three showed a gain |

A wrong guess: the first probe had three sequential threads per node at 100 reads/s each, so a steady 15 ms appeared as seconds of backlog.

## Large bulk bodies

PouchDB sends 100 documents at a time whatever their size, with `new_edits` after `docs`, and a 4xx must store nothing. So the body cannot be
applied as it arrives. A higher limit in memory would let one slow phone hold a whole share. The body goes to an unlinked file instead, under a key
that exists only in memory, so there is nothing to erase. It is parsed twice in groups of 2 MiB. A push of 80 MB took 2.5 s, with a probe p99 of 10 ms.

## Limits that remain beside the scheduler

- `EditWindow`, 1,024 edits or 8 MiB per node. Without it, the started edits of 32 bulk requests formed a standing queue, and the scheduler shed
  further requests. Edits now wait before their timeout starts.
- An overloaded class still admits 64 requests, so a small number of clients is slowed and never refused.

## Refusals in an overload

`bin/scenario overload` with one worker per node and 15 s of overload, at a load average of 100 to 140, where a worker got half a core. Every run missed.

| Version | Failed reads | Read p99, median second | Write p99 with refusals |
|---|---|---|---|
| Refusals are written in the I/O phase, and tasks get 1 ms per iteration | 4,245 and 55,716 | 1,483 ms, and failed | 3.8 and 8.3 s |
| Tasks get as long as the I/O took, up to 5 ms; refusals queue in their own class | 0 | 279 ms | 8.8 s, and still growing after the end |

In the first, most stack samples of a late loop were in the `send` of a response: a receive livelock. In the second, refusals waited behind the work that
was shed, so the generator's backlog grew. They now use the queue for new control requests, which has a quarter of the weight of reads.
In one run at a load average of 90 to 130, no read failed, and read p99 was 33 ms in the median second and 53 ms in the worst. Successes fell to 66% of the
capacity in the lowest second, write p99 was 4.4 s, and the generator's backlog had not drained 8 s after the end. A higher weight for refusals is untried.

## Open

- A document of several MiB is copied, checksummed and framed on a loop in one step. `limits.md` has the later work on this.
- A query batch has at least one document from each answering worker. With 8 MiB documents on many nodes, the first batch exceeds its estimate.
- Connections have one limit for all classes.
