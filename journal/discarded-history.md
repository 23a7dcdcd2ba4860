# A released order after a restore

**Problem.** A released order refuses a match that branches from a superseded revision. A restore or a deletion discards the successors, so the old match looked like a new
document or an edit of a leaf, and a device could store it. Release 0.4.0 refused it.

| Option | Result |
|---|---|
| Refuse every replicated match after such a restore, as 0.4.0 did | A released patient could never get a record from a device again |
| Let the order stand again after a restore | The next release has the same gap |
| Record the superseded matches when the order runs | Compaction has already removed most of their bodies |
| Mark the highest discarded leaf of each document in its covers | Chosen |

A replicated match below that leaf's generation gets an exemption only if it is that leaf, descends from it, or [inherits one of its exemptions](bugs/D380-markers-apply-to-earlier-orders.md). An ordinary write is stored, with an exemption from that generation on, which no older branch inherits.

**Cost** (not measured). Only a database with a selector order pays. The last pass of its restore, and its deletion, read every document. Each discarded document with an ancestor leaves a registry entry.

**Without the former database,** the newest backup or registry export [supplies the leaves](bugs/D110-repeated-order-removes-later-records.md). An export from before feature level 6 has none, so its restore [repeats the order](bugs/K7-backup-before-an-erased-selector.md).

**Test.** `RestoredRuleTest.releasedOrderRefusesAMatchWhoseSuccessorWasDiscarded`.
