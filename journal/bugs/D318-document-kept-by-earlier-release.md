# D318: a document that 0.5.0 kept returns with a repeated `--keep` after its purge

**Found by** an independent test on real processes, run by a model.

**Symptom.** `restore --keep` stored a document under 0.5.0, or on copies that still ran it. The document was purged after the upgrade. The same restore listed it again, and `--keep` stored it.

**Cause.** Such a root has no [origin and no links](D260-kept-root-identity.md).

**Fix.** Release 0.5.0 stored the root like a new document with the same content. From feature level 7, the first purge of a whole tree that starts above generation 1 [records a hash of its root](../tree-markers.md).
A restore recomputes that root from the content of each conflicting leaf, and omits the leaf if it matches.

**Cost** (from the encoding). About 12 bytes, once, in the registry entry of an id that was created again and purged again.

**What remains.** A purge below level 7, of a tree with about 32 edits or more, or of one kept leaf beside another, leaves no such hash. The restore lists the id, and omits it unless the operator keeps it.

**Tests.** `TimelinesTest.repeatedKeepOmitsAPurgedDocumentThatRelease050Kept` and `TreeMarkersTest.repeatedPurgesOfAnIdRecordAtMostOneRoot`.
