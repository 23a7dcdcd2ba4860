# R315: a receipt said `"standing":true` after a rejoin had released its rule

**Found by** an independent test on real processes, run by a model. It is the remainder of [R245](R245-receipts-of-an-unresolved-rejoin.md) for orders that the standby already had.

**Symptom.** The former primary had released the order. While the rejoin was unresolved, and for good after `standby remove --force`, matches got 201 and the receipt showed no release.

**Cause.** A handover sends the phases of the rules first. With an unresolved document it then sent only the receipts that the new primary lacked.

**Fix.** A known receipt gains the release in that step.

**Test.** `HandoverTest.unsentReleaseReachesItsReceiptWhileTheRejoinIsUnresolved`.

**Cost.** One write for each unsent release.
