# J6, R110: a hold counted documents that an earlier order then purged

**Found by** a reading of the code by a model, and shown in the simulator.

**Symptom.** J6: a hold got 201 with `matched_count` 20 while a selector order was between Prepare and Apply. The order then purged those documents.
R110: a `held` receipt did not name a hold that was placed after its order.

**Cause.** The hold counted before it applied, and an order read the holds only from its node's cache, shard by shard. `RetentionJob` woke only for a release.

**Fix.** An order reads the holds from a quorum once all its rules are blocked, and defers each match that was tested against older ones. A hold that this read misses therefore finds the rules.
After it applies, it waits until those orders are saved, counts again, and stores a lower count. `RetentionJob` also wakes for a new hold.

**What remains.** An edit or purge that one copy logged before the hold, and that got no 201, can still spread and change a document that the hold counted. These fixes were examined on paper:

| Option | Result |
|---|---|
| The hold's 201 waits for all three copies | The change spreads all the same, only before the 201, and no hold is confirmed while a node is down |
| A copy refuses to merge a change of a held document | It cannot tell that change from a saved one that it missed. It would keep a document whose purge had 201, and the copies would never agree |
| It first asks the third copy whether the change was saved | That copy may be down, and the change may reach it during the question. Covers merge by union, so the first copy could not take its cover back either |
| The hold stores every covered leaf again under a new revision | The old cover would spare it, unless it closes the epoch. But the hold would change the documents that it is to keep, and rewrite all of them |

**Failed attempt.** The second option was built in `CopyWriter.merge`, and run against the expected failure. For the edit and for the purge, reads kept the held leaf, but the third copy still differed from its peers after 10 s.
That copy cannot take its change back. The code was dropped.

Not tried: a number in each document that the hold raises on a quorum, so that the state with the higher number replaces the other in a merge. It changes the format of documents and backups, and rewrites every held document.

Refusing the merge safely needs an agreement of the copies on each unsaved change, which the protocol does not have. A wrong refusal undoes a purge, so the bug stays open.

**Cost** (reasoned). A hold scans twice, and gets 503 while it applies if such an order takes over 10 s. A batch of selector orders takes one metadata read, and stores its targets in its rules if that fails.
A new hold repeats the purge attempts of the held orders. Below feature level 6, only the response has the lower count.

**Tests.** `OrderProtocolTest.holdCountsOnlyTheDocumentsThatAnOverlappingOrderRetains` and `LegalHoldTest.receiptNamesAHoldThatIsPlacedAfterItsOrder`.
The remainder is `LateWriteTest.expectedFailureUnsavedChangeSparesADocumentThatALaterHoldCounts`.
