# U8: faults that had not been tried

**Found by** independent tests, run by models, which listed them as untried. No failure was reported.

**Tried.** Four processes of 0.3.0 stopped during the pre-copy of 20,000 documents, after a purge. They started as 0.4.0, with other loopback addresses for the node protocol.
In both runs the move ended, the count was right, the purged document got 404, and `verify` passed. That was a script, and is no test of the project.

Two further scripts upgraded 0.5.0 to 0.6.0, once each:

| Fault | Result |
|---|---|
| All four nodes were killed during a handover | The move ended with the right documents, and `verify` passed |
| On two nodes, the later half of the last write's sectors was reverted, and all markers were removed | All 953 saved documents remained, the purged one stayed gone, and `verify` passed |

`bin/scenario faults --device-faults` injects device errors and power losses, but not during an upgrade.

**Fix and cost.** None. For a device error in a cached read, see [N123](N123-failed-mapped-read.md).
