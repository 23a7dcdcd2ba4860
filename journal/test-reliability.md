# Reliability and duration of the test suite

The suite took 23 minutes on 32 cores, and one run failed with a timeout of `verify`; see [verify.md](verify.md#retries).
To find more, the tests ran on 12 cores at a load average of 50 to 90, and `Polling` printed each wait that took over a third of its timeout.

| Finding | Cause | Change |
|---|---|---|
| `faults`: a shard waited for `accept-loss` after both unmounted directories had returned | A client created a database while both nodes ran on their mount points. The fault discarded two of its copies, so the refusal was right | The clients create no database during that fault. Refusing new copies on a node that lost state was rejected, because a restore needs them |
| `FormatCompatibilityTest` found an error in the log | A handshake ended after the stopping node had closed the loop of its lane | The socket is closed instead |
| By reading: `faults --moves` could record an added node as unreachable while it was connected | Members that had not restarted connected to it without a proxy | They get the address of a shared proxy, which reads the source from the handshake |
| `Address already in use` with two test processes | A port was free while its node was stopped | A UDP socket with the same number reserves it |
| `faults`: an empty or old disk took 50 to 63 s to recover, and once over the timeout of 120 s | Each node had about a third of a core. A catch-up step waits for a sync and a round trip for every 64 documents, at the lowest weight | None |

Three checks had become weaker, and are strict again:

- The check of two lost copies needed three members. It now uses the recorded placement.
- The check of `is_converged` took the members from the response. It now does so only for a node whose removal was requested.
- `MetadataFaultTest` always ran `accept-loss`. It now requires that the voters wait exactly if a published version is on no node.

## Duration

No test became shorter. Unit and simulator tests get one JVM for every 8 cores, and system tests one cluster for every 6. From 16 cores, the conformance tests
overlap the compilation and the unit tests. `faults` starts first, and its 8 minutes are the lower bound of the system tests.

### With 0.5.0

The suite took 23 min 45 s again: 5:39 for `server`, 0:32 for `bench`, 3:35 for `simulator` and 13:16 for `system-tests`, one after the other.
`faults` alone took 633 and 732 s in two runs, so it bounds the system tests.

| Option | Gain | Decision |
|---|---|---|
| A second Maven thread from 16 cores, so that `bench` overlaps `server`, and `simulator` overlaps `system-tests` | Up to 4:07, calculated | Chosen. The simulator has no real timeouts, and adds four JVMs to the first minutes of the system tests |
| More clusters at once | At most a minute, because of `faults` | Rejected |
| Divide the faults between two clusters | Needs more clusters at once | Rejected: it changes the sequence of faults that the seed selects, and loses their combinations |
| Overlap the system tests with the tests of `server` too | Up to 3:50, calculated | Rejected: both have real timeouts, and the conformance tests already run then |

The two threads were also tried with an empty local Maven repository, where they download the same plugins at once.

## With 0.7.0

One run on 32 cores took over 31 minutes: 9 for the static analysis and `server`, and the rest for the system tests, of which `faults` took 1,121 s instead of 633 to 732.
Whether the cause is the machine, the encrypted nodes or the search of their files is not known. The simulator's tests overlapped its first 12 minutes, at a load of 50.
The static analysis of all modules takes 100 s with the optimizing compiler and two Maven threads, against 169 s with the first tier and one (one run each), so `bin/test` uses that from 16 cores.
