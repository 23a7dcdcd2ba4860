# A replicated history was cut, so a deleted document was served

**Found by** an independent test of the clients, run by a model.

**Symptom.** The database held generation 1, and a device pushed 5 and 4 without their ancestors. A later deletion with the whole history left generation 1 live.

**Cause.** A replicated path was dropped below its newest stored revision, and only that one leaf was replaced.

**Fix.** A path that reaches below the history of the leaf that it attaches to extends that history, down to `_revs_limit` or to the oldest leaf that it names, and replaces every such leaf.
That also applies if the revision itself is stored. A history that turns out to descend from a purged subtree gets 403, since the next merge would drop it.
Keeping the whole path was rejected: a device with a longer history would undo stemming with each push.

**Cost.** Copies apply a proposal differently, which the node protocol's version covers.

**Tests.** `EditRulesTest.longerHistoryJoinsTheLeavesThatItNames` and `refusesALongerHistoryThatReachesAPurgedSubtree`.
