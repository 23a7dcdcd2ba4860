# C330: one unreadable sector blocked the recovery of another node

**Found by** an independent test of the fix for [N123](N123-failed-mapped-read.md), run by a model.

**Symptom.** Node 0 could not read one purge record. Node 2 returned after a reboot or with an empty disk, and never served, although node 1 was intact. The block was never repaired either.

**Cause.** A circular wait. A recovery needs a complete round with both peers, and node 0 discards the block only while both of its peers serve.

**Fix.** After 20 failed rounds with one peer, a recovering copy checks that this peer has durably recorded its incarnation. It then has the other peer complete a round with that one, and repeats its recovery
with the other peer alone (`RecoveryRelay`). A current peer needs only the latest changes, so it does not read the block. Node 2 then serves, and node 0 repairs the block as usual.

| Rejected on paper | Why |
|---|---|
| Node 0 discards the block while node 2 recovers | With an empty disk, two copies would have lost state. After a reboot, the shard would have no quorum until one has recovered |
| Node 0 omits the record from its page | An unreadable block of a registry file hides its keys, and a rule could overtake its covers |
| Node 0 reports the cursor of node 1 | A cursor also passes a key that has changed again since. Only a complete round proves that a copy has every saved change |

**Cost.** A new message, so the fix needs feature level 6. Such a recovery starts about 2 s later.

**Limit.** If node 1 needs the unreadable record too, the recovery waits until the block is readable, because that record may be a saved change. A restart of node 0 that replays the block leads to the rules for a start.
It also waits for a record that was never saved. The expected failure is `TransientReadErrorTest.expectedFailureCopyRecoversAlthoughOnePeerCannotReadAnUnsavedUpdate`.

**The replacement of a lost holder** waited in the same way, as a further independent test, run by a model, showed: its cut-over needed a round with every live holder. After 20 failed rounds it now suffices that the other holder
completes a round with that one. The target then recovers through the relay. Other moves still wait, because their cut-over takes a voting copy away. A restart of the damaged node before the move ends can still need `accept-loss`.

The first version of the relay could lose a write ([D430](D430-relay-loses-a-saved-write.md)).

**Tests.** `TransientReadErrorTest.copyRecoversAlthoughOnePeerCannotReadAPurgeRecord` failed on all 8 seeds. `recoveryWaitsForAWriteThatOnlyThePeerWithABadSectorHolds` tests the limit.
`lostHolderIsReplacedAlthoughOnePeerCannotReadItsRegistry` failed on all 8 seeds, and `replacementDoesNotCutOverWhileTheRelayCannotReachTheSource` is its control.
