# A `"*"` purge ran again after its 201

**Found by** an independent test of client histories, run by a model, on four nodes with links delayed for under a second.

**Symptom.** The purge got 201, the client created the id again, and the new document vanished.

**Cause.** The request meant "close the current epoch", and named the covers that it assumed. The first copy saved it, but its response was late. The second copy
found other covers, so the coordinator resent the purge with those. The first response then answered the client, and the resent request closed the next epoch.

**Fix.** The first attempt has no effect: its copy reads the root epoch from a quorum and returns it. Every later attempt names that epoch, as an erasure order's purge does.
Ignoring the response of a superseded attempt was rejected on paper: the request would still close two epochs, and remove a document created between them.

**Cost** (reasoned). One more forwarded request and one quorum read for each `"*"` purge, and no further sync. Erasure orders are unaffected. If another purge and a create
overlap the request, `remaining` lists the new document.

**Test.** `DelayedEditTest.attemptsOfAPurgeOfAllRevisionsCloseOneEpoch`.
