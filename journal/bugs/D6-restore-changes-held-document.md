# D6: `restore --replace` added a branch to a document under a legal hold

**Found by** an independent test, run by a model.

**Symptom.** The backup's branch became the winner, and the hold then refused its deletion.

**Cause.** `HeldDocumentTransfer` merged the held state into that of the backup, and checked only that no held leaf was missing.

**Fix.** It replaces the backup's leaves through `LeafReplacement`, and checks that exactly the held ones remain.

**Test.** `RestoredHoldTest`

**Cost.** One more read for each held document.
