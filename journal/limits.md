# Point reads beside expensive requests

`bin/scenario limits` missed 12 of 38 cases on a busy machine. In every run below, the three nodes and the client shared 10 reserved cores of a
32-core guest whose other cores were busy. Each ran a subset of the cases, so its code was often colder than in a full run. A watchdog in each node
sampled the stack and the run queue delay of any loop that stalled. Figures are the probe's p99 in ms, of single runs.

## Causes

| Evidence | Change | Gain |
|---|---|---|
| ZGC allocation stalls of up to 425 ms. Minor collections freed little, probably because futures that waited into the old generation kept their results alive | Large reservations wait for free heap (`HeapMonitor`); records are decoded on the thread that reads them | `large-purge` 307 to 18, `small-unread-feeds` 369 to 24, `largest-documents` 261 to 96 |
| Tracing two million tree nodes | `keys` stays text | `largest-trees` 2,753 to 7 |
| The same in a selector, a new case | A tree reserves 32 times its text, not 12 | 2,310 to 4 |
| Tasks of 90 ms sorted all `doc_ids` for each batch | One sorted list | `small-doc-ids` 164 to 10, and five times as fast |
| Page faults: a new native buffer of 8 MiB took 8.4 ms, a reused one 1.4 | `malloc` keeps freed memory | None alone: 96 to 98 |
| Log buffers regrew for each record, and SHA-256 ran on the loop | The buffers are kept, and the hash is offloaded. Large messages also left the request connection meanwhile | `largest-documents` 98 to 34 |
| One `send` copied 4 MiB into the kernel | `TCP_NOTSENT_LOWAT` | `large-unread-gets` 176 to 14 |
| 3,000 waiting large reads made the node shed 15 small ones | At most 256 wait, and the response is reserved before it is rendered | No failure; 77 and then 45, under 21,000 reconnections |
| Thousands of new connections in one iteration | 16 start in each | Unclear: `bulk-under-feeds` 21 to 119 before, 14 to 76 after |
| Jackson inspected a type for 47 ms at its first message | It does so at the start | `large-order` 55 to 20 |
| A merge compared each pair of 1,000 conflicts | A map, and an order by generation | `most-conflicts` 66 to 8; two earlier runs had no such merges |
| A loop waited for a core during two thirds of its stalls | A time slice of 0.3 ms | Stalls in four comparisons fell from 369 to 249. Throughput was not measured |

## Searches beside uploads

150 clients upload batches of 100 documents, 150 page `_changes`, and searches arrive at 50/s.

| Build | Search median and p99, ms |
|---|---|
| One work class for all three | 1,615 and 2,831 |
| The class `bulk`, on cold nodes, in four runs | 255 to 1,191, and 1,071 to 3,279 |
| The same on warm nodes | 236 and 951; with index buffers of an eighth of the heap, 795 and 2,527 |
| A query's first batch does not wait for free heap | 212 and 679; 246 and 795 |

## Idle databases

Creating databases is quadratic, because each command encodes the whole metadata: 3,100 with an index took 200 s. Each change also stalled every loop
for 50 to 70 ms; updating only the affected copies left 15 ms. Timers kept about 90 decoded copies of the metadata, which filled the heap; they now drop them,
which was not measured again.

So a patched build created 9,000 in one command. In the 20 s after a document and a design document were written to each, the probe's p99 was 17 ms.
The six workers used 1.4 cores with the probe, and each heap held about 500 MB. The scenario's default is 1,000, with 4 ms.

## Every run

| Build | Cases met | Missed |
|---|--:|---|
| `4eeca6a` | 13 | `largest-documents` 261, `largest-trees` 2,753, `bulk-under-feeds` 246, `replicators` 68, `large-unread-gets` 146, `large-purge` 307 |
| `4eeca6a`, the small database, 5 s each, without the last case | 12 | `small-doc-ids` 164, `small-unread-feeds` 369, `small-unread-gets` 320, `id-orders` 139 and 2.4 s, `selector-orders` 80 |
| `HeapMonitor` | 7 | `largest-documents` 96, `replicators` 108, `large-unread-gets` 176 |
| `malloc` | 5 | `largest-documents` 98, `largest-selectors` 2,310, `replicators` 82, the searches; `idle-databases` timed out, as it did once more |
| `bulk`, cold: unchanged, short slices, compilers at nice 10, both | 0 | `replicators` 213, 175, 87, 91; `searches-under-uploads` 66, 56, 56, 67 |
| Log buffers, short slices | 6 | `replicators` 79 |
| New shedding, three runs. Their thread priorities may not have applied | 2, 1, 1 | `replicators` 92, 106, 160; `bulk-under-feeds` 119 and 64 in the last two |
| Paced connections; refused clients reconnect from here on | 9 | `replicators` 212, the searches, 15 failed reads in `large-unread-gets` |
| Bounded large reads, two runs | 10, 9 | `replicators` 137, `searches-under-uploads` 53, `large-unread-gets` 77, `large-order` 55 |
| Short slices, three runs | 18, 8, 6 | `id-orders` 55, `bulk-under-feeds` 76, `replicators` 171, `most-conflicts` 66, `most-unknown-revisions` 95 |
| Faster merge | 6 | `small-unread-feeds` 76 as the first burst of connections, `replicators` 230, `id-orders` 70 and 2.5 s |

## Open

- **`replicators` missed in every run.** Repeated on the same nodes, it had 58, 59 and 60. Compilers and the client take three to four of the ten cores. A lower priority for
  the compilers helped, but would slow the warm-up of a saturated node, so it is not used.
- **`id-orders` missed in every run**, in its first seconds, while the compilers take up to 2.8 cores.
- A client that connects during a burst of 5,000 waits up to 570 ms, which sometimes fails a case with feeds.
- A page of purge records is bounded by count. With 1,000 covers in each, it takes 40 ms on a loop.
- Forwarded reads of a large document have no bound of 256.
