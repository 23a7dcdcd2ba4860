# Two removed nodes that still run remain a quorum

**Found by** reading [the design for lost nodes](../lost-nodes.md), and shown in the simulator.

**Symptom.** Two nodes of one shard are removed as lost, but still run and reach no member. For a client that reaches them, they acknowledge writes, serve purged documents and honor revoked rights.

**Cause.** Until a message from a member arrives, the two see the same events as in a partition, in which they must serve.

**Not fixed.** A lease from the metadata group would stop them, but also every shard whenever the group has no majority. A model that had not written the argument checked it.
The removal needs `--accept-loss`; that check [missed the source of a move](L18-declare-lost-ignores-move-source.md).

A second review, also by a model, looked for a reachable node that could tell them. There is none outside the argument: a node without a majority of the voters polls
every member each second, so any member that it reaches, the shard's third copy included, delivers the removal. Until then that member drops its requests.

The members cannot refuse the removal either: to them, the two look like destroyed machines, for which the command exists. A lease would also make safety depend on clocks.

**Test.** `MoveTest.expectedFailureTwoLostNodesThatStillRunAreNoQuorum` shows that they answer a read.

## Fixed in 0.5.0

The argument above was wrong that a lease must stop every shard whenever the group has no majority. The one-second access lease existed; its defect was that two holders could renew it for each other forever.

| Option | Result |
|---|---|
| Only the leader grants leases | Rejected: every outage of the group stops every database after 1 s |
| Two holders renew for 10 minutes after their last linearizable read; three renew without a limit | Built |
| A new node state between the fence and the moves | Not needed. A shard with two lost holders serves only after `accept-loss`, so the wait belongs there, and the copying runs during it |
| The timeout as a setting | Rejected: the waiting node would have to know the setting of the nodes that it cannot reach |

`FenceTimers` starts the wait once one remaining holder of every shard has cached the fence, because a whole replica set that is cut off with the pair would renew its lease. The timer is in memory, so a restart repeats it.

**Cost.** With no leader for 10 minutes and no shard whose three holders run without a reboot, the database gets 503, also for the administrator. Each node makes one linearizable read every 10 s.

**Impossible.** Lost nodes that are a majority of the voters elect a leader. They receive the same messages as in a partition, in which they must serve, so `accept-loss` demands `--confirm-stopped`. On three nodes that is every case.
A suspended machine whose monotonic clock stops breaks the assumption on clock rates.

**Tests.** `FenceTest` and `LostQuorumCheckTest` replace the test above, which read below the layer that takes the lease.

**On six processes,** with two holders cut off and removed, the pair answered 200 for 10 minutes and then 503. The members answered 503 until `accept-loss` succeeded, after that.
One slow report of a node ended the waiting command with 409 on a busy machine, so it now continues through such errors.

**A regression.** The periodic read exposed a livelock in `SlowVoterTest`, in 6 of 12 seeds. With a leader that received messages 900 ms late, a read behind another one exceeded the attempt timeout of 3 s,
and each repetition then queued behind its predecessor. With 4 s, all 12 seeds pass.

## Revocations in 0.6.0

**Found by** reading the code, by a model. A revocation ignored holders that were removed as lost, and succeeded after one second although a pair of them kept its lease for ten minutes.

**Fix.** From feature level 6 on, the removal records such pairs in the metadata (`LostQuorums`), because the moves soon erase them from the placement. Until `accept-loss` or the timer ends the record,
each revocation of that database gets 503. `--confirm-stopped` is refused while one of the nodes answers the metadata protocol, which is the only one that is not fenced.

**Tests.** `FenceTest.revocationFailsWhileThePairMayHaveALease`, `LostQuorumCheckTest.confirmationIsRefusedWhileALostNodeAnswers`.

## Writes of a removed pair

**Found by** an independent test, run by a model.

**Cause.** The removal took effect at once, although the pair kept its lease for ten minutes. The pair cannot learn of the removal, and the members must not merge a disk that is lost, so its writes of that time were gone even if it returned.

**Fix.** From feature level 6, a removal that would leave two lost holders of a shard is only *pending* (`PendingLosses`). The nodes are fenced, but `leaving`, so no copy skips them.
One that reaches any member withdraws its loss and hands over its copies. Otherwise the voters complete the removal once the leases have expired, or `accept-loss --confirm-stopped` does.
So a removed pair acknowledges nothing, and a pair that returns in time loses nothing.

| Rejected | Reason |
|---|---|
| Refusing the request until the leases have expired | The wait needs a committed fence anyway, and scripts that follow the manual expect 202 |
| One property for each pending node | Between the two commits the first node was no quorum, so a voter completed its loss |

**Cost.** The shards that lost only one of the two nodes finish their moves ten minutes later too, unless the operator confirms that the nodes are stopped.

**Tests.** `FenceTest.removalTakesEffectOnlyOnceThePairHasNoLease`, `pairThatReturnsBeforeItsRemovalTakesEffectIsNotLost` and `onlyTheSecondOfTwoRemovalsIsDelayed`.
They replace an expected failure that demanded that an isolated pair refuse requests 10 s after a commit that it cannot see.

## Replacements under the same ids

**Cause.** A revocation counted the confirmation of a node id, although the declared machine of that id may still run. It can share a lease with another declared machine, or with a member that is cut off with it.

**Fix.** The commit of a declaration records it as unconfirmed (`UnconfirmedDeclarations`) until the voters and the node's peers have cached it. Meanwhile the node's confirmations do not count,
and the loss of a second holder records the pair in `LostQuorums`. Replacements in turn, with a healthy cluster between them, wait for nothing.

A deletion that waits for such a pair answers 202, as an interrupted one does. With 503, `LostNodesRestoreTest` and the manual's steps never reached the restore that ends the wait.

**Tests.** `FenceTest.revocationFailsAfterAPairWasReplacedUnderTheSameIds`, `successorDoesNotConfirmForAMachineWhosePeerLacksItsDeclaration`, and `successiveReplacementsAreNoLostQuorum` as their control.

## Writes of a declared pair

**Found by** a review of this entry, by a model. It had argued that no declaration can wait, but that holds only for a majority of the voters.

**Fix.** From feature level 6, the declaration of a second holder gets 503 `fence_pending` until the pair has no lease, and the command waits. That needs no pending state:
the first declaration is the fence, because the second node drops its peer's messages once it has cached it, and loses its lease otherwise. A node that returns meanwhile gets 409, and hands its writes to the third copy.

The wait needs the metadata group, which after a power loss waits for the same node. So the refused request already lets the recovering voters skip it, without fencing its directory.

| Rejected | Reason |
|---|---|
| Answering 200, with a pending record as for a removal | The operator would start an empty directory under an id that is not declared yet |
| Requiring `--confirm-stopped` for a majority of the voters | It would refuse the manual's steps on three nodes, and `accept-loss` asks for it anyway |

**Cost.** Without `--confirm-stopped`, the second declaration takes 613 s, and `accept-loss` as long again.

**Tests.** `LostQuorumCheckTest.declarationOfASecondHolderWaitsForTheLeaseOrAConfirmation`, `FenceTest.pairHasNoLeaseOnceItsSecondDeclarationIsPermitted` and `votersResumeDuringTheWaitOfADeclarationAndTheNodeCanReturn`.

## Concurrent requests

**Found by** an independent test on six processes, run by a model. Two overlapping removals of one node each both took effect at once, and the pair's writes were lost although it returned.

**Cause.** Each request decided from a state without the other. Two declarations had the same race.

**Fix.** An immediate removal is now conditional on completing no lost quorum, and otherwise becomes pending. A declaration commits nothing, so while another holder is silent it takes a lock on the reachable node with the lowest id (`DeclarationLock`).

A removal could still commit between the check and the commit of the other holder's declaration. It now takes the same lock, for which it waits up to 15 s, and first commits the declarations that its node has received.

**Cost.** A removal as lost waits up to 4 s for each silent node with a lower id than the first one that answers.

**Limit.** Requests through nodes that disagree on the lowest reachable id take different locks. `accept-loss` and the revocations still wait for such a pair.

**Tests.** `FenceTest.oneOfTwoConcurrentRemovalsIsDelayed` and `removalThatOverlapsADeclarationWaitsForTheLease`, `AdminServiceTest.declarationsOfTwoSilentHoldersDoNotOverlap`,
and `LostQuorumCheckTest.removalDoesNotCommitBetweenTheCheckAndTheCommitOfADeclaration`.

## What has no fix

Declared nodes that are a majority of the voters still acknowledge writes, which `accept-loss --confirm-stopped` then gives up. The members contradict nothing before that confirmation.

- They cannot be made to refuse. They elect a leader and receive the same messages as in a partition, in which a majority must serve without a time limit.
- The declaration cannot wait for them, because that lease never ends, and to the member they look like the destroyed machines for which the command exists.
- The writes cannot be merged later. By then other directories have the pair's ids and copies, and a client may have purged the parent of such a write, which would return uncovered.

`FenceTest.expectedFailureDeclaredMajorityOfTheVotersHasNoLease` shows it.
