# J23: selector orders stay `saved` while nodes restart

**Found by** the scenario `faults`, run by a model, and shown in the simulator.

**Symptom.** While nodes restarted every few seconds, selector orders stayed `saved` for up to 472 s, and owed `erase_bodies`.

**Cause.** An audit gives running transfers [a minute](N126-overlapped-order-waits-twice.md) after the last change of an attachment. A copy does not store that time, and took its own start for it. So one unused chunk delayed the receipt for as long as the restarts went on.

**Fix.** A restart ends the copy's transfers, so only the changes of the running process count.

**Cost.** An upload that overlaps a selector order gets 503 if every copy with one of its chunks restarts.

**What remains** costs only time. While attachments keep changing, each restart or new coordinator starts another minute. A receipt also needs one moment at which all copies have finished their audit.

Orders that stay `saved` after a move have [another cause](C350-moved-copy-blocks-the-audit.md).

**A restored receipt that seemed stuck.** An independent test, run by a model, saw restored selector orders owe `erase_bodies` of one shard on all three nodes for over 60 s, which was its timeout.
With a longer timeout, its random history showed that twice, and the orders became `erased` after 59 and 60 s. That is the same minute; which chunks the restore had left unused was not examined.

**Test.** `OrderGracePeriodTest.restartOfACopyDoesNotRestartTheGracePeriod`. The remainder is `expectedFailureRestartsUnderChangingAttachmentsDoNotRestartTheGracePeriod`.
