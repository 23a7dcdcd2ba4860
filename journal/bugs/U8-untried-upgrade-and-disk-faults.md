# U8: faults that had not been tried

**Found by** independent tests, run by models, which listed them as untried. No failure was reported.

**Tried.** Four processes of 0.3.0 stopped during the pre-copy of 20,000 documents, after a purge. They started as 0.4.0, with other loopback addresses for the node protocol.
In both runs the move ended, the count was right, the purged document got 404, and `verify` passed. That was a script, and is no test of the project.

**Not tried** on real processes in this check: an upgrade during a handover, a device error, and a power loss. `RandomSimulationTest` injects the last two.

**Fix and cost.** None. For a device error in a cached read, see [N123](N123-failed-mapped-read.md).
