# Single requests, compared with 0.2.0

Two pairs of `bin/conformance benchmark` showed many requests 1.2 to 2 times slower than in 0.2.0. To separate noise, the versions ran
side by side, each with 3 nodes of 2 workers and 100,000 documents of 1.5 kB on tmpfs. One client alternated between them in short blocks.
The table has medians of the second pass, in ms, and the ratios of this and a second such run.

| Request | 0.2.0 | 0.3.0 | Ratios |
|---|---|---|---|
| `_changes`, all rows | 370 | 611 | 1.65, 1.82 |
| `_all_docs`, 100 rows | 1.47 | 2.05 | 1.39, 1.48 |
| `_changes`, 100 rows | 0.66 | 0.90 | 1.36, 1.37 |
| Search, one match | 1.54 | 1.88 | 1.22, 1.27 |
| `_bulk_docs`, 1,000 documents | 34.1 | 40.7 | 1.19, 1.12 |
| `_revs_diff`, 10,000 ids | 82 | 94 | 1.14, 1.19 |
| PUT | 0.81 | 0.86 | 1.06, 1.18 |
| GET | 0.47 | 0.49 | 1.04, 0.98 |
| `_all_docs`, all rows | 451 | 431 | 0.96, 1.10 |

The first six differences are real, and remain. Over a whole run the workers used 22% more CPU, and no single method explains that.

| Tried | Result | Kept |
|---|---|---|
| No listing of the peers' changes (`query-routing.md`) | `_changes`, all rows: ratio 1.17 to 1.27, so the listing causes most of that difference | No: a reader would again repeat its whole backlog after a node stops |
| No barrier before that listing | Saves a round on each peer for each batch. The second ratios include it: no measurable gain in latency | Yes |
| No paced polling | GET from 0.84 to 0.52 ms, PUT from 0.97 to 0.82, `_all_docs` of 100 rows from 3.01 to 2.15, `_changes` of all rows from 495 to 404 | No: pacing saves CPU under load (`request-path.md`) |
| Suspend pacing below 1.5 events and tasks for each pause | Ratios of 1.38 for `_changes` of all rows, 1.16 for `_all_docs` of 100 rows, 1.06 for `_bulk_docs` and 0.98 for PUT. Main workload, closed loop, one run each: 43,700/s instead of 47,200/s | No: the loss may be noise, and the open loop was not measured |

## No pacing for a single request

A rule that cannot affect a loaded node replaced the last row: workers pace only while their node has two or more client requests in flight.
One client alternated between three clusters as above, in one run beside a test suite. Medians in ms:

| Request | 0.2.0 | Before | After |
|---|--:|--:|--:|
| `_bulk_docs`, 1,000 indexed documents | 35.3 | 40.0 | 31.2 |
| GET | 1.02 | 1.01 | 0.80 |
| POST of one document | 1.41 | 1.51 | 1.26 |
| Search, one match | 2.14 | 3.10 | 2.79 |
| `_all_docs`, 100 rows | 2.43 | 3.49 | 2.51 |
| `_changes`, 100 rows | 1.29 | 1.83 | 1.23 |
| `_changes`, all rows | 348 | 526 | 489 |
| `_all_docs`, all rows | 445 | 505 | 497 |

A search and the two full listings remain slower than in 0.2.0. A node without clients of its own no longer paces its work for its peers; that cost was not measured.
