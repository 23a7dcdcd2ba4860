# Access leases outlasted a suspend

**Found by** a review of the code, done by a model.

**Symptom.** Not reproduced. A resumed machine would honor revoked rights for the rest of a one-second lease.

**Cause.** `System.nanoTime` does not advance during a suspend.

**Fix.** The leases use `CLOCK_BOOTTIME`. A hypervisor that hides a pause from every clock of its guest still breaks the assumption that clocks run at the same rate.

**Cost** (reasoned, not measured). One native call for each lease check.

**Test.** None suspends a machine. `AccessControlTest` shows that leases expire on the new clock.
The expected failure `StaleCacheTest.expectedFailureLeaseExpiresDuringAPauseThatTheClockOmits` simulates a hidden pause.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for revocation, which is therefore open.

**Second analysis** (on paper; nothing was built). The version of the holds is a lower bound for the copy, but the version of the rights would be an upper bound, and adding it to edits and queries is not enough:

- The paused node may hold the admitting copy, so proposals, quorum reads and query barriers need the version too.
- A long bulk write or feed keeps the settings of its admission. Copies would refuse it after any harmless change of `_security`, unless each check of its rights also renewed that version.
- A version of the node instead of the request fails when the node catches up between the admission and a retry.
- Passwords, roles and logouts are documents under a lease of their own. They have no version that another database's copies know.

So it changes six messages on the path of every request, and closes only the part about `_security`.
