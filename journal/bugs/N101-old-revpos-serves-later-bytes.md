# After an upgrade, a download returned the bytes of a later revision

**Found by** an independent test of the fixes for document edits, run by a model. No release had the defect.

**Symptom.** Release 0.3.0 stored revision 2 with new bytes and `revpos` 1, as PouchDB sends it. After the upgrade, a download of revision 1 got 200 and the bytes of revision 2.

**Cause.** A [verified position](L10-stub-gets-other-bytes.md) of 0 meant that `revpos` was verified, but every attachment of an earlier release also decodes to 0.

**Fix.** 0 now means the generation of the leaf itself. A revision that inherits an attachment stores the verified position explicitly, so no `revpos` alone proves inheritance. That also corrects `atts_since` for older data.

**Cost** (reasoned). About one byte in each inherited attachment. The revision hash covers it, so an update that keeps an attachment gets another revision id than in 0.3.0.
A target that has only an ancestor of a leaf from an earlier release gets the bytes once more.

**Test.** `InheritedAttachmentTest.revposThatAnEarlierReleaseStoredProvesNoInheritance`.
