# K14: stalls of 1 to 2 s under load

**Found by** the scenarios `overload`, `slow-node` and `limits` on release 0.3.0; see [admission](../admission.md) and [limits](../limits.md).

**Open.** The cause is unknown. No fix was attempted.

One run of `limits` on 0.4.0 shared its machine with the test suite, and was stopped after 39 cases. No node exited. Five cases missed 50 ms: `bulk-under-feeds`, `replicators`, `searches-under-uploads`, `large-purge`, and `large-unread-gets`, in which 52 probes also failed. The other scenarios have not been run at full size.

Two more runs of `large-unread-gets`, at a load average near 100 on 32 cores, had 150 and 1,378 failed probes. The scenario now prints the first failure, which was
"The node is overloaded": 3,000 clients that repeat a read of 4 MiB exceed the admission limit of point reads, which cannot know a document's size. The first run's collector logs had no allocation stall. No fix was tried.

**Test.** `KnownLoadIssueTest` has these scenarios, and the missed latencies of K12, as expected failures. It needs an idle machine, so CI skips it, and it has not been run.

**Later.** After [these fixes](../failover-headroom.md) the three scenarios passed in shortened runs, and left that test.
