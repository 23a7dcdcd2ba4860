# M352: the job of an order keeps running on a standby

**Found by** an independent test, run by a model. A reading of the code by a model found a cause, and the simulator showed it.

**Symptom.** After planned promotions, `unfinished_orders{state="saved"}` stayed at 1 on a node of the standby, although every order was `erased`. That raises an alert.

**Cause.** A demotion renames the database, so the next round of its audit ends the jobs with 404. But a node had one audit for each database id, under the name of its first caller.
A job that was enforcing its rule during the demotion then joined the audit for the new primary, which has the standby's name. It alternated between a failed enforcement and a successful wait for the copies, and so kept that audit alive.
Such an audit also awaits no standby, but the job could not store its result on a standby.

**Fix.** A node has one audit for each id and name, so a job never joins that of the other role.

**Cost.** None.

**Not explained.** The test saw the gauge rise about 50 s after its last promotion. This cause keeps it from falling.

**Test.** `AuditProgressTest.jobOfAFormerPrimaryEndsDuringAnAuditForTheNewOne`.
