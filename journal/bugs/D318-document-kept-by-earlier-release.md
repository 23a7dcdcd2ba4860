# D318: a document that 0.5.0 kept returns with a repeated `--keep` after its purge

**Found by** an independent test on real processes, run by a model.

**Symptom.** `restore --keep` stored a document under 0.5.0, or on copies that still ran it. The document was purged after the upgrade. The same restore listed it again, and `--keep` stored it.

**Cause.** Such a root has no [origin and no links](D260-kept-root-identity.md).

**Open.** Release 0.5.0 stored the root like a new document with the same content, and recorded nothing else. Its purge therefore leaves the registry entry of an unrelated document.
Omitting every conflict of a purged id would drop the documents that `--keep` exists for. The restore lists the id, and omits it unless the operator keeps it.
A review [named a fix](../documented-bugs.md#rejected-arguments) for a purge by 0.6.0, which was not built.

**Test.** `TimelinesTest.repeatedKeepOmitsAPurgedDocumentThatRelease050Kept` is expected to fail.
