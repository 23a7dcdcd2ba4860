# C351: an order stays `saved` after planned promotions

**Found by** an independent test, run by a model. A reading of the code by a model found the cause, and the simulator showed it.

**Symptom.** In 1 of 9 runs with about 20 planned promotions, 5 of 261 orders were still `saved` after 200 s, and their `owed` did not change.

**Cause.** A node kept one audit for each order id. After a demotion, the new primary asks the former one to audit the orders whose jobs still run there, and that audit replaced the job's in the map.
The next round failed all audits in the map, because a standby has another name, but missed the replaced one. After the next promotion, no round asked the standby about it.
So the job waited until its node restarted, and no other node resumed a job that was running.

**Fix.** `DatabaseAudit` keeps every audit of an order.

**Cost.** A list for each saved order, in memory.

**With a standby of 0.5.0.** Another independent test, run by a model, saw orders of a 0.6.0 primary owe `erase_standby` for minutes. By its code, 0.5.0 has this bug and M352: the replaced audit keeps the primary's name in use,
so that node fails every audit for the new primary. With both fixes on the primary, 23 orders were stuck. A restart of one node of the standby released 21, and a restart of the next one more; the last was not followed further.
A restart or an upgrade of the standby is the remedy. Not tried: asking another node of the standby about an order that stays unconfirmed, which would repeat its audit on several nodes.

**Not a bug.** In the same runs, selector orders stayed `saved` for 60 to 75 s after the load. That load replaced attachments, and the time matches the [minute for unused chunks](N126-overlapped-order-waits-twice.md).

**Tests.** `AuditProgressTest.auditForTheNewPrimaryDoesNotDisplaceThatOfTheJob`, which [M352](M352-job-keeps-running-on-a-standby.md) also prevents, and `promotionEndsEveryAuditOfAnOrder`.
