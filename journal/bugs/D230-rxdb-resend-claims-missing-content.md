# D230: after a restore, an RxDB resend undoes a deletion, or replaces another device's attachment or edit

**Found by** an independent test of the fix of D71, run by a model.

**Symptom.** An RxDB device that lacked an attachment or a member of a lost revision synced first. Then:

- The record returned after PouchDB had resent its deletion, and survived the purge of the lost revision.
- PouchDB discarded the only instance of an attachment.
- Another RxDB device replaced its edit with the value of the backup.

**Cause.** The helper sent a substitute with the original's ancestors and an altered hash. For the server it was a live sibling of the original, for PouchDB a descendant of its own revision, and for other helpers the original.

**Fix.** Substitutes are gone. The helper resends only a revision that it can rebuild exactly, and keeps and reports any other. An unsent edit names the lost history only if it has the attachments of its base, and is otherwise an update of the restored winner.

**Test.** `conformance/rxdb-purges.test.js`. The test of two resending devices required the substitute, and now requires the report.

**Cost.** If no device holds the whole revision, it reaches the server only with the next edit.
