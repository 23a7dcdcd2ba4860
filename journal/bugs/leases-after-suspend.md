# Access leases outlasted a suspend

**Found by** a review of the code, done by a model.

**Symptom.** Not reproduced. A resumed machine would honor revoked rights for the rest of a one-second lease.

**Cause.** `System.nanoTime` does not advance during a suspend.

**Fix.** The leases use `CLOCK_BOOTTIME`. A hypervisor that hides a pause from every clock of its guest still breaks the assumption that clocks run at the same rate.

**Cost** (reasoned, not measured). One native call for each lease check.

**Test.** None suspends a machine. `AccessControlTest` shows that leases expire on the new clock.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for revocation, which is therefore open.

**Second analysis** (on paper; nothing was built). The version of the holds is a lower bound for the copy, but the version of the rights would be an upper bound, and adding it to edits and queries is not enough:

- The paused node may hold the admitting copy, so proposals, quorum reads and query barriers need the version too.
- A long bulk write or feed keeps the settings of its admission. Copies would refuse it after any harmless change of `_security`, unless each check of its rights also renewed that version.
- A version of the node instead of the request fails when the node catches up between the admission and a retry.
- Passwords, roles and logouts are documents under a lease of their own. They have no version that another database's copies know.

So it changes six messages on the path of every request, and closes only the part about `_security`.

## The lease fence (0.7.0)

Each objection above came from a version that changes with every change of the rights. The fence changes only when a revocation has a silent node, which is the only case in which a lease can be wrong.

| Step | Why |
|---|---|
| The submitter raises its fence to the version of the change, and calls all nodes again during the second that it waits anyway | The first round must end before it knows that a node is silent. The same majorities must answer both rounds |
| Every request and response carries the node's fence, and the receiver keeps the maximum | A forwarded read, a barrier and a quorum read need no field of their own: each ends with a message that descends from a fenced copy |
| A node behind the fence has no lease, and a response is checked again if the fence rose during its request | A read costs one volatile load, and no copy refuses it |
| An edit and its proposals carry the fence that was known *before the check of its rights* | The node's current fence would pass an edit that was admitted first and sent after the node caught up |
| A refused edit repeats that check, and is sent again | So a harmless change fails no bulk write |
| A node starts with the version of its cache as its fence | No file is needed. The price is one repeated check for the requests in flight after a restart |

A node does not wait until its cache reaches the fence, because a node of a diverged history could send one that the cluster never reaches. One lease read after the fence suffices.

**Rejected on paper.** The metadata version itself as the fence makes every read wait whenever its node lags behind a change of any database. A version that is sent once it is half a lease old needs no second round, but depends on the confirming node's clock.

**Still open.** User documents and logouts have leases without confirmations, so their writer cannot know that a node is silent. Routes that answer from the cache alone, such as `GET /{db}/_security`, exchange no message.

**Tests.** `StaleCacheTest` pauses a node on the real metadata group, `LeaseFenceTest` sends reads and edits through each node of a simulated cluster, and `FencedResponseTest` covers the response.
