# A replicated stub got the content type of a conflict

**Found by** an independent test of the clients, run by a model.

**Symptom.** A conflict held the same bytes under another content type. A replication of the other branch stored that type.

**Cause.** The stub was replaced by the whole attachment of the first leaf with its digest.

**Fix.** A replicated stub keeps the content type that it names. That has no cost.

**Test.** `InheritedAttachmentTest.replicatedStubKeepsItsContentTypeOrInheritsAnOmittedOne`.
