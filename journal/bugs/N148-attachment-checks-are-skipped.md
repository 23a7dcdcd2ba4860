# Two documented checks of attachments were skipped

**Found by** an independent test of the clients, run by a model.

**Symptom.** A replicated stub with the stored digest and a wrong `length` got 201. A running download of a superseded revision outlasted the purge of that revision. No wrong bytes resulted.

**Cause.** An equal digest ended the comparison of a stub. A download watched the leaf that held its bytes, and not the requested revision.

**Fix.** The length must be equal too, unless the stored digest is that of a compressed form. A download watches the requested revision.

**Cost** (reasoned). Any purge in the document now ends a download of a superseded revision, as it does if the update follows the download's start.

**Tests.** `InheritedAttachmentTest.stubWithTheStoredDigestAndAnotherLengthIsRefused` and `AttachmentRoutesTest.downloadOfASupersededRevisionEndsAtItsPurge`.
