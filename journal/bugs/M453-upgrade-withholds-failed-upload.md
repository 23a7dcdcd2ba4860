# M453: an RxDB upload that fails across the server's upgrade counts as possibly purged

**Found by** an independent test on real processes, run by a model.

**Symptom.** The helper of 0.6.0 uploaded a creation under an id with an earlier purge. The request failed on a node of 0.5.0, and was repeated on one of 0.6.0.
The helper withheld and reported the document, and the device stayed unconfirmed. In one random history, a deletion in that state was dropped without a report.

**Cause.** 0.5.0 reports no purge state. The helper therefore cannot tell whether the purge preceded its unanswered upload, and assumes that it followed.

**Open,** without an attempt. The upgrade steps deploy the helpers after the nodes, which avoids it. There is no expected failure, because the case needs a node of 0.5.0.
