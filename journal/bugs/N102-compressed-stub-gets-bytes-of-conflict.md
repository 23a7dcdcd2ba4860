# A stub of a compressed attachment got the bytes of a conflict

**Found by** an independent test of the fixes for document edits, run by a model.

**Symptom.** Revision 2-b replaced a text attachment by bytes of equal length and kept `revpos` 1. A replicated stub in its sibling 2-c got 201 and the bytes of 2-b.

**Cause.** Digests of compressed data are not comparable, so such a stub is matched by a shared ancestor. That test used the leaf's claimed `revpos`.

**Fix.** The shared ancestor must be at or above the leaf's [verified position](L10-stub-gets-other-bytes.md).

**Cost** (reasoned). Such a stub gets 412 if its data is only in a conflicting leaf whose inheritance is unverified, and the client must send the bytes.

**Test.** `InheritedAttachmentTest.compressedStubDoesNotGetTheBytesOfAConflictWithAFalseRevpos`.
