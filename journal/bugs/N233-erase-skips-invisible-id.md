# N233: `erase` skipped an id of only invisible characters

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A listed id of only U+0001 characters stayed live, even with `--verbatim`, and the command succeeded.

**Cause.** Its line counted as blank.

**Fix.** The command looks up the text of each skipped row, and refuses the file before any order if that is an id. `verify-receipt` has no database, so it refuses a row of only invisible characters, unless those are white space or a byte order mark.

**Cost** (reasoned). One more id in the preview for each distinct blank text.

**Tests.** `IdListFileTest.refusesABlankRowThatIsAKnownId` and `VerifyReceiptCommandTest.refusesARowOfOnlyInvisibleCharacters`.
