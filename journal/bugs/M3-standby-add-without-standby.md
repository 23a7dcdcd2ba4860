# M3, M4, M5: `standby add` and `standby status` misreported a missing standby

**Found by** an independent test, run by a model.

**Symptom.** `add` succeeded after the peer had lost its side (M3). `status` exited with 0 without any link (M4). An `add` during a reshard left a standby that made each later `add` fail (M5).

**Cause.** `add` never asked the peer about an existing link, and created the standby before the metadata could refuse. `status` tested `allMatch` on an empty list.

**Fix.** `add` asks the peer, and starts a new link if that has none. It checks for a restore or reshard first, and the peer replaces a standby of the same database that has no checkpoint. `status` fails for an empty list, and takes the names that must be linked.

**Test.** The `addition` tests of `StandbyLinkTest`, and `StandbyCommandTest`

**Cost.** `add` of a linked database fails while the peer is unreachable.
