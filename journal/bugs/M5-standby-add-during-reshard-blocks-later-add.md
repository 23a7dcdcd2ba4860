# M5: A `standby add` that gets 503 during a reshard makes every repetition fail with 409

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [`standby add` and `standby status` misreported a missing standby](M3-standby-add-without-standby.md).

**Test.** The `addition` tests of `StandbyLinkTest`, and `StandbyCommandTest`
