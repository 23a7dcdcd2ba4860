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
