# X18: an eraser reads content through dry runs

**Found by** an independent test, run by a model.

**Symptom.** With `$beginsWith`, a user without the right to read obtained a value letter by letter, also under `block_reads`, and left no receipt.

**Cause.** A dry run accepted any selector from any eraser.

**Fix.** A range or pattern in a dry run, or with a preview token, needs an administrator, or the right to read a partition in which no hold may block reads. Equality conditions remain open, because an eraser must be able to count a patient's documents.

**Test.** `DryRunRightsTest`.

**Cost.** While a blocking hold is not limited to another partition, only administrators can preview a pattern.
