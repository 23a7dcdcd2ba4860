# A replication stored the attachment bytes of another revision

**Found by** an independent test of the clients, run by a model.

**Symptom.** A device resolved a conflict in favor of the losing photo. After a replication without failures, CouchDB and a second PurgeDB database held the rejected photo under that revision.

**Cause.** PouchDB pushed the new bytes with an old `revpos`. As a source, PurgeDB trusted it and sent a stub. As a target, it took the first leaf that matched by `revpos`, whatever the digest.

**Fix.** A replicated attachment also stores the generation from which its bytes are verified: the parent's if that is a stored leaf with equal bytes, or else its own. `atts_since` uses it.
Raising `revpos` itself was rejected, because documents must arrive unchanged and stubs are matched by it.

A stub now prefers the leaf with its digest. It accepts another digest only with equal length, and only if one of the two is that of CouchDB's compressed form; otherwise the answer is 412.

**Cost** (reasoned). About one byte in such an attachment's stored form. After a push that skips generations, a target gets the bytes once more. For the attachments of earlier releases, see [the later fix](N101-old-revpos-serves-later-bytes.md).

**Tests.** `InheritedAttachmentTest`.
