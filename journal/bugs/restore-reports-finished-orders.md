# `restore --replace` called finished orders unfinished

**Found by** an independent test on real processes, run by a model.

**Symptom and cause.** The command named every order whose receipt was unfinished in a file, even if the replaced database had its final receipt.

**Fix.** It omits an order once it has merged a final receipt of it. No cost.

**Test.** `RestoreContentTest.replacementResumesTheUnfinishedOrdersOfTheBackup`.
