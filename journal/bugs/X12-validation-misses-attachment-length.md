# X12: inline attachments bypass a validation

**Found by** an independent test, run by a model.

**Symptom.** A function saw `length: -1` and an empty `digest` for inline data and stubs.

**Cause.** The validation ran before the stage that resolves attachments.

**Fix.** [`ResolvedEdit`](../checked-inputs.md) resolves stubs and measures inline data. A multipart request is validated before its parts only if it declares their lengths and digests, and always after them. A replicated digest that is provably that of other bytes appears as empty.

**Test.** `ResolvedValidationTest.everyAttachmentHasItsLengthAndDigest` and `otherBytesCannotClaimTheDigestOfTheOldAttachment`.

**Cost.** In a database with a validation, inline data is hashed twice, and stubs cost a quorum read. A refused multipart write without digests stores unreferenced chunks, as a refused attachment `PUT` does.
