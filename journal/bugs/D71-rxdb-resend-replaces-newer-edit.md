# D71: after a restore, the resend of an outdated RxDB device replaces a newer edit

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The backup has revision 1, one device revision 3, and another revision 4. If the first device syncs first, RxDB's default conflict handler drops revision 4 on the second.

**Cause.** A resend is an ordinary update of the restored winner, so it gets a new revision id, which is no ancestor of revision 4.

**Open, without a test.** A fix must resend with `new_edits=false`, which needs the unmodified body and the whole history.
