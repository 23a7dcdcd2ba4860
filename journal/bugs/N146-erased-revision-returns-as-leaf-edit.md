# A device returned an erased revision as the edit of a restored leaf

**Found by** an independent test of clients on real processes, run by a model.

**Symptom.** Revision 1 was backed up, revision 2 named a patient, and revision 3 deleted the document. After a selector order and a restore, a device pushed revision 2, and it was served.
A re-created database did the same once another device had pushed revision 1.

**Cause.** The guard tested no edit of a leaf. But a database that has lost the period of an order can have a leaf that was superseded before that order.

**Fix.** A replicated edit of a leaf is tested against the entries of a lost period, as a new document is. A match gets 403, unless the leaf matches too, which only a write after the order can cause.
The leaf's fence number proves nothing, because a device or a repeated write can store the former revision again.

**Cost** (reasoned, not measured). In such a database, each replicated edit takes one test against the entries. A device's legitimate edit that first names an erased patient also gets 403, which extends
[that known issue](K21-legitimate-branch-gets-403.md). An ordinary update is stored.

**Test.** `SuppressionTest.erasedRevisionDoesNotReturnAsTheChildOfARestoredLeaf`.
