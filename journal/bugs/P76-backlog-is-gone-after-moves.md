# A purge consumer with a backlog gets 410 after every copy has moved

**Found by** an independent test under load on real processes, run by a model, as a lead. The simulator repeats it with 8 of 8 seeds.

**Symptom.** A consumer lags while all three copies of a shard move, without a fault. Its next read gets 410, and it must reseed. The reference documents this, and no purge is skipped silently.

**Cause.** A move does not carry the unread purge records, with their ids, to the new copy.

**Failed attempt.** A new copy read its log from the start if the cursor named a sequence of the former holder. All 16 simulated runs still ended with 410, with and without
earlier consumed purges: each new copy has records without ids, and nothing distinguishes an unread purge among them from a delivered one.

**Fix.** Before a cut-over the target asks the three holders for each consumer's checkpoint (`ConsumerMoveGuard`). It waits if the consumer has a backlog, the source can
deliver it, and one of the other two copies cannot. A shard's first move, and any move while a node is lost, does not wait. The checkpoint on the source pins records, so its expiry bounds the wait.
A mistake in this rule gives a 410 or a delay, never a skipped purge. A commit now ignores a sequence that the copy did not issue, and the end of a copy's last reseed is durable.

**Rejected.**

- A flag in the sync page: an idle link gets no page when only a checkpoint advances.
- Appending the retained records to the new copy, and storing which cursors may skip its records without ids: a mistake would skip a purge silently.
- Waiting until every cursor is valid on the new copy: a stopped consumer without a backlog would delay moves, and in a shard without purges its checkpoint never expires.
- Mapping the cursor of a consumer that has caught up to the new copy's head. The target can pull an unsaved purge from a holder that then loses its disk.
  No holder shows a backlog, the target spreads the purge after the cut-over, and the mapped cursor skips it. This was reasoned, not run.

**A consumer that has caught up** still got 410 in 0.5.0 if it did not read while all three copies moved. From feature level 6 the copies store its committed cursor.
Before a cut-over, the guard reads the shard from that cursor, and commits the result if there was no id to deliver. A read that would get 410 continues from the stored cursor, unless it precedes the commit.
Unlike the rejected mapping, this is an ordinary read, so it passes a new copy's records only once a holder has applied them. It costs one attribute write for each changed shard of a commit.

**Tests.** `PurgeFeedTest.backlogSurvivesTheMoveOfEveryCopy` and the tests after it, among them `noMoveWaitsForAConsumerThatHasCaughtUp`.

## A consumer that keeps reading

**Found by** an independent test of that fix, run by a model: 410 in 3 of 5 runs with a selector order during three replacements. Four further runs on processes did not repeat it.
A simulated workload of selector orders with overlapping writes did, in 4 of 40 seeds.

**Cause.** The records of a rule have no id to deliver, so the guard committed past them while the consumer was still behind, and the copies discarded them. The consumer's next read then fell back to
a new copy and advanced there. The stored cursor replaced the consumer's only if it was ahead on every copy, which it no longer was.

**Fix.** A read takes the maximum of both cursors for each copy, and keeps the copies that it still has to read. Each cursor has passed only delivered ids, so their maximum has too.

**Test.** `PurgeFeedTest.consumerFollowsSelectorOrdersDuringTheMoveOfEveryCopy`.

## While a node is lost

**Cause.** Any lost node switched the guard off, for every shard, so that no waiting move could delay the replacement of a lost copy.

**Fix.** The guard always advances the consumers without a backlog, and treats a lost holder as one without a checkpoint. A move still skipped the wait while that of a lost copy was queued, because waiting moves count towards the 32 of a node.
From feature level 6, the moves of lost copies count only each other, so no wait delays them and none is skipped. A node can then take part in 64 moves.

**Tests.** `lostCopyIsReplacedAtOnceAndTheBacklogSurvivesOnTheLastOriginalCopy` replaces the half of a test that expected the move of the last such copy not to wait. `consumerThatHasCaughtUpSurvivesTheLossOfEveryNodeInTurn` covers a consumer without a backlog.
`moveWaitsForTheBacklogWhileTheMovesOfLostCopiesAreQueued` and `TopologyRulesTest.lostCopiesMoveWhileOtherMovesOfTheirTargetDoNotAdvance` cover the queue.

## The last copy with the ids is lost

**Symptom.** If all three copies left during one backlog, the last two by a loss, the consumer got 410. A lost copy must be replaced at once, so no wait helps.

**Fix.** From feature level 6, the replacement of a lost copy gets the backlog after its cut-over, when it already votes (`BacklogTransfer`). It appends a start record to its own purge log, waits until its peers have applied that,
reads them from the committed cursor as a consumer would, and appends each id. Then it commits the start record as the consumer's position in this copy. Unlike the rejected transfer, no read skips a record without an id.

| Hazard | Rule |
|---|---|
| An audit that started before the transfer does not cover its records | The audit extends to the end of the copy's last transfer |
| The consumer commits on this copy meanwhile, so an id could be written after its receipt | The transfer stops |
| An older disk of the copy lacks transferred records, and anti-entropy does not return them | A copy refuses a sequence that its log does not have. After a reboot it also refuses those of a transfer that it has not finished |
| A transfer for each consumer multiplied the backlog, and expired the consumers on the new copy. An independent test, run by a model, found this in the first version | The consumers share one start record, each id is appended once, and those records do not count as pinned bytes (`consumersShareOneTransferOfTheirBacklog`) |
| A consumer that never committed had only the stored origin, which precedes discarded records | The registration commits its first cursor |
| With two copies replaced and the third down, a read got 503, because only 410 led to the stored cursor. An independent test found this too | 503 leads to it as well (`transferredBacklogIsReadWhileTheLastFormerCopyIsDown`) |

**Limit.** Only a commit at feature level 6 stores a cursor, so a consumer that has not committed since the raise gets no transfer.

**Rejected** (reasoned). Purging the ids again on a quorum needs no local records. But the read would never reach the head, and every copy would hold ids after the sequence that its audit covers.

**Cost** (reasoned). The move of a lost copy finishes only after the transfer, which takes a read and a sync for each 1,000 ids of each consumer. It holds about 32 bytes of memory for each id. Ids may be delivered twice. A transfer that fails is logged and not repeated; the other copies keep the backlog.

**Tests.** `backlogSurvivesTheLossOfEveryNodeInTurn`, `longBacklogOfANewConsumerSurvivesAMoveAndTwoLosses`, `receiptWaitsForTheTransferredIdOfItsOrder` and `diskFromBeforeTheEndOfATransferSkipsNoId`.

**Unverified.** A consumer's checkpoints on the other two copies advance only when it reaches the head. One that gains on a backlog for longer than the expiry policy allows may therefore be expired there.
