# A slow write outlasted an order that a restore followed

**Found by** an independent test of [the fix for late writes](K7-resend-of-an-earlier-write.md) on real processes, run by a model. No release had the bug.

**Symptom.** A matching `PUT` delayed its last byte across an order and a restore. It got 201.

**Cause.** The request resolved its database again after its body, and a node kept selectors by database id.

**Fix.** It keeps them by database name, at no further cost.

**Test.** `OpenOrderBugTest.slowMatchIsRefusedAfterItsOrderAndARestore`.
