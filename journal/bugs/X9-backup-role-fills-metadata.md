# X9: The role `_backup` can fill the metadata

**Found by** an independent test, run by a model.

**Symptom.** Long repository locations used up the metadata, and receipts could name a time in the future.

**Cause.** Neither the entries nor the times had a limit.

**Fix.** A database has up to 64 locations of 512 bytes, and a time more than five minutes ahead gets 400.

**Cost.** None.

**Tests.** `RepositoryListTest`.
