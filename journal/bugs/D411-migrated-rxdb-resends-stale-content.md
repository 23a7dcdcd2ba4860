# D411: after a schema migration and a restore, RxDB replaces another device's later edit

**Found by** an independent test, run by a model. It was in no release.

**Symptom.** A restore removed revisions 2 and 3. A migrated device with revision 2 uploaded a new child of it, and the conflict handler of the device with revision 3 discarded that one.

**Cause and fix.** Those of [D410](D410-rxdb-migration-counts-as-edit.md). The device now reports that it cannot rebuild the lost revision, unless its push modifier restores the former form.

**Test.** `conformance/rxdb-purges.test.js`: "after a schema migration and a restore, RxDB does not replace the later edit of another device".

**Cost.** None.
