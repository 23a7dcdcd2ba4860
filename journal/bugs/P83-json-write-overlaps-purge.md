# P83: a JSON write whose body ends after a purge creates the document

**Found by** an independent test of uploads on real processes, run by a model.

**Symptom.** A JSON `PUT` with an attachment and no revision stalled across an order by ids, and got 201. A streamed upload gets 503.
No purged revision returns: with the same stall, an update gets 409 and a replicated child gets 403.

**Cause.** A JSON write first reads its document when its body is complete, so it counts as a creation that follows the purge.

**Fix.** A copy already returns the creation of a purged id to its coordinator once. If the body took over 250 ms, the coordinator then asks the copies whether they had those covers when the request started.
One confirmation suffices, because the third copy may apply an earlier purge late. Without one, the write gets 503. A write with chunks asks before it stores them.

Each worker remembers when it applied [its latest purges](N314-purge-burst-refuses-slow-creation.md). It takes any other purge to be as recent as the last one that it forgot, or as its start.

**Limit.** A purge during a body of under 250 ms counts as preceding the write, as it would if the network had delayed the request.

**Cost** (reasoned, not measured). One round trip for the slow creation of a purged id. That creation gets 503 if every reachable copy restarted during its body.

**Withdrawn in 0.5.0.** That fix is deleted. No threshold can tell a delayed creation from a later one, so [overlapping requests take effect in either order](../overlapping-requests.md), and a standing order refuses the creation.

**Test.** `StalledUploadTest.creationThatOverlapsAPurgeFollowsIt`.
