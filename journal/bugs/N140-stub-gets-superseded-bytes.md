# A stub of a compressed attachment got bytes that its own branch had replaced

**Found by** an independent test of the clients, run by a model.

**Symptom.** A device resolved a conflict with another text of equal length and an old `revpos`. A replicated edit of that resolution was stored with the rejected text.

**Cause.** [The test for a stub without an equal digest](L10-stub-gets-other-bytes.md) accepted any leaf that had inherited its bytes from any ancestor of the edit. That trusted the stub's `revpos` for the revisions in between.

**Fix.** Only the edit's nearest ancestor in the stored tree counts. Requiring that it is still a leaf was rejected, because a concurrent update would then cause a 412.

**Cost** (reasoned). Such a stub gets 412 if no leaf has that ancestor's bytes, and the replicator sends them.

**Test.** `InheritedAttachmentTest.compressedStubGetsOnlyTheBytesOfItsNearestStoredAncestor`.
