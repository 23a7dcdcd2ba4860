# Why the test suite failed on a slower machine, and how its steps are ordered

## Problem

`bin/test` took 20 to 23 minutes at 0.6.0, and 32 at `0e0f99dc`. On a second machine with 32 cores it took 54 minutes, and four tests failed: two of `ErasureTest`, one of `StatusPageTest`,
and the scenario `faults`. The conformance tests, which ran in the first nine minutes, took as long there as here (488 against 503 s).
So that machine was slow only in the later phase, in which five clusters and four simulator processes ran at once.

## The four failures

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `ErasureTest`, twice | The product. An erasure pass whose index lags for a tenth of the deadline rewrote every segment with a superseded document, even without a purge. The test first requires the superseded terms in the files | The output showed only terms of second revisions, in `2.segment`. On two cores, a node had the same file and the test hung in a search. `laggingViewRewritesNoSegmentWithoutAPurge` fails without the fix | That pass includes superseded documents only after a purge |
| `StatusPageTest` | Probably a missed click. The driver computes coordinates and then clicks them, and the tables above the form change their height with each update | A button moved by 32 to 210 px, several times within two seconds of a click. The miss itself was not reproduced, and a 503 for the order would have looked the same | The test presses Enter, and waits for the page to accept the order |
| `faults` | The product. `PacedRewrite` paused for nine times the duration of its last run, which includes the wait for an index that is being rebuilt | The history shows 16 selector orders still `saved` two minutes after the load had ended. One worker of a node that had just been rolled back owed `erase_index` for over 100 s without load, and then went on. The length of the pause is inferred, since no log records it | A run counts with at most 3 s plus the time of its files at 8 MiB/s. With 2 s, the pause ended before the move that `AuditProgressTest` needs within it, in 2 of 8 seeds. No limit, rate or seed of a scenario changed |

The first guess for `ErasureTest`, a decrypting file search that is too slow or misses files, was wrong. In `faults` that search took 13% of the samples of the test's own process.

The retained output did not name the scenario, and the guess was a timeout for lack of CPU. Such timeouts exist, as the next table shows, but that run had none: its directory turned up later, and the history had the answer.

### Scenarios with too few cores

Each ran once, on a machine that other work kept busy, with about 10% steal time.

| Scenario | Cores | Result |
|---|---|---|
| `faults`, nodes with C1 only | 6, at times shared with a build | Failed after 980 s: a change of the members took over 120 s while its moves still advanced. Recoveries took up to 61 s |
| `topology` | 3, for up to 7 nodes | Failed: 3 requests got 503 in the rolling restart, among overload refusals in other phases |
| The other eleven | 3; `rolling-upgrade` on 8 shared ones | Passed |

Early in `faults`, a change of the members takes 24 s on five cores. The clients keep storing documents, rules and databases while the scenario waits, so a slow run also has more to move.
The pre-copy has the weight 2 among about 240, and on a saturated loop a task of that class waited 0.5 to 1 s. A higher weight was not tried, because it would cost latency in real moves.
A timeout that restarts at each progress would have made the test weaker, so it was not used.

## No regression of the product

The first 70 s of `faults --rewrites --rate=100`, on 8 idle cores, three alternating runs each:

| Build | Recorded exchanges | First fault at | CPU seconds |
|---|---|---|---|
| 0.6.0 | 20,646 to 24,491 | 31.7 to 35.6 s | 441 to 462 |
| 0.7.0, with the cheaper hash below | 27,007 to 28,668 | 31.8 to 33.0 s | 438 to 444 |
| The same without encryption | 26,277 to 27,234 | 30.3 to 34.0 s | 441 to 449 |
| The same as the second, with `-Xms64m` | 25,855 to 30,419 | 30.9 to 32.5 s | 439 to 445 |
| The same with `-Xms64m` and C1 only | 26,391 to 27,067 | 25.9 to 27.5 s | 403 to 412 |

So `faults` keeps six or seven cores busy in both releases, and its duration depends on what else runs.

It had grown from about 700 to 1,121 s in its checker. The new check of `unconfirmed_consumers` scanned the whole history for each receipt, and had not finished a history of 273,000 requests after 230 s.
The history is now indexed by the kind of its exchanges, and that check takes 13 s for 239,000 requests.

## Where the CPU goes

A node's first 90 s in `faults` took 110 s of CPU: 40 in its workers, 37 in the JIT compilers, 12 for password hashes and 6 to move its heap to huge pages. Each of its two or three JavaScript processes took 10 s more.
The hashes were those of revoked users, for whom a node computes the administrator's hash. The harness now gives that hash 1,000 iterations.

The start of an empty node with `-Xmx1g`, on two busy cores, in one or two runs each:

| Options | CPU seconds until it listens |
|---|---|
| 0.6.0 | 12.3, 13.6 |
| 0.7.0 | 11.9, 15.3 |
| `-Xms64m`. The default initial heap is the whole gigabyte | 13.1, with 1.0 instead of 2.1 to 2.8 in the kernel |
| C1 only | 8.5 |
| A dynamic CDS archive | 9.3 |
| All three | 6.2 |

An archive needs a training run after each build, and was not adopted. It remains the next gain, for the commands and the JavaScript processes too.

## Decision

- `bin/test` builds once without the static analysis, which gets its own directory. Four sequences then run side by side: `faults` and then the system tests; the other scenarios, with `topology` last;
  the unit tests and then the simulator; the conformance tests and then the static analysis. By the figures above, that needs about 20 cores at a time instead of 30. The system tests mostly wait, and pass with 2.5 cores for each cluster, so six run at once.
- Starting every step at once should end about three minutes earlier, but would take CPU from `faults` again.
- The nodes of the system tests run with C1 only and `-Xms64m`. With 2.5 cores for each cluster, `RepositoryTest` then took 250 s and `PurgeTest` 162 s, against 403 and 273 s in the former full run.
  `MainWorkloadTest` took longer, 129 against 86 s. The scenarios keep the options of production, since C1 saved `faults` only 8% of its CPU.
- Nearly all of the 49 calls of `Thread.sleep` in the server's tests already poll a condition, so they stayed.
