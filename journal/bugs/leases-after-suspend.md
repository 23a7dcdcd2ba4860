# Access leases outlasted a suspend

**Found by** a review of the code, done by a model.

**Symptom.** Not reproduced. A resumed machine would honor revoked rights for the rest of a one-second lease.

**Cause.** `System.nanoTime` does not advance during a suspend.

**Fix.** The leases use `CLOCK_BOOTTIME`. A hypervisor that hides a pause from every clock of its guest still breaks the assumption that clocks run at the same rate.

**Cost** (reasoned, not measured). One native call for each lease check.

**Test.** None suspends a machine. `AccessControlTest` shows that leases expire on the new clock.
The expected failure `StaleCacheTest.expectedFailureLeaseExpiresDuringAPauseThatTheClockOmits` simulates a hidden pause.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for revocation, which is therefore open.
