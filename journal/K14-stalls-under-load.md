# K14: stalls of 1 to 2 s under load

**Found by** the scenarios `overload`, `slow-node` and `limits` on release 0.3.0; see [admission](admission.md) and [limits](limits.md).

**Open.** The cause is unknown. No fix was attempted.

One run of `limits` on 0.4.0 shared its machine with the test suite, and was stopped after 39 cases. No node exited. Five cases missed 50 ms: `bulk-under-feeds`, `replicators`, `searches-under-uploads`, `large-purge`, and `large-unread-gets`, in which 52 probes also failed. The other scenarios have not been run at full size.
