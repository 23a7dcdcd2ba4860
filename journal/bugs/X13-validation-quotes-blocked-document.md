# X13: a validation quotes a blocked document

**Found by** an independent test, run by a model.

**Symptom.** A refusal's message gave a member the content of a document under `block_reads`.

**Cause.** Only the copies tested the holds, after the validation.

**Fix.** [`ResolvedEdit`](../checked-inputs.md) throws the hold's refusal first. So do stubs and the deletion of an attachment, whose 412 or 404 confirmed a guessed name.

**Test.** `ResolvedValidationTest.aHoldRefusesBeforeTheValidation`.

**Cost.** None.
