# D71: after a restore, the resend of an outdated RxDB device replaces a newer edit

**Found by** an independent test of an earlier fix, run by a model.

**Symptom.** The backup has revision 1, one device revision 3, and another revision 4. If the first device synced first, RxDB's default conflict handler dropped revision 4 on the second.

**Cause.** A resend was an ordinary update of the restored winner, so it got a new revision id, which is no ancestor of revision 4.

**Fix.** The helper resends with `new_edits=false` and the recorded ancestors. It does so only if the digests of the body and the attachments match those recorded, and otherwise reports the revision. A first fix sent a substitute then; see [D230](D230-rxdb-resend-claims-missing-content.md).

**Test.** `conformance/rxdb-purges.test.js`.

**Cost.** None.
