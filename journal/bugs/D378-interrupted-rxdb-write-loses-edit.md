# D378: a tab that closes after a write of the helper loses the next edit

**Found by** an independent test, run by a model.

**Symptom.** A tab closed after a check had replaced a purged document with the valid winner. The next check removed the user's edit of that winner. After a pulled deletion, a creation under that id was discarded as a conflict.

**Cause.** The record is written after the document, and nothing in the edited document identified its revision: the replacement had no `_meta.purgedbPull`, and a creation discarded that of its tombstone.

**Fix.** The replacement has that member, and a creation inherits it from a pulled tombstone.

**Test.** `conformance/rxdb-purges.test.js`: "RxDB uploads the edit of a winner that an interrupted check has stored" and "RxDB uploads a creation over the deletion that an interrupted pull has stored".

**Cost.** None.
