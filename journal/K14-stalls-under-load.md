# K14: stalls of 1 to 2 s under load

**Found by** the scenarios `overload`, `slow-node` and `limits` on release 0.3.0; see [admission](admission.md) and [limits](limits.md).

**Open.** The cause is unknown. No fix was attempted, and the scenarios have not been run at full size on 0.4.0.
