# Copies kept different bodies of one revision

**Found by** an independent test of client histories, run by a model.

**Symptom.** A `new_edits=false` write reached one copy. The client repeated it with the same `_rev` and another body. The copies served different bodies for good, and reported convergence.

**Cause.** A leaf's digest took its revision id as the hash of its content, which a replicated id is not.

**Fix.** A replicated leaf stores a stamp of its proposal: the wall-clock time and 20 random bits. The digest includes it, and a merge keeps the content with the higher stamp and fetches its chunks.
No copy accepts a proposal of a revision that it holds, so an unsaved instance was proposed before the saved one completed.

| Rejected on paper | Why |
|---|---|
| A content hash as the tie-break | It selects the unsaved body in half of the cases |
| The body on two copies | A merge sees only two copies, and a read would have to wait for the third |

Clocks alone selected the unsaved body if the attempts overlapped, or if the proposers' clocks differed. But if the failed attempt is on one peer, its proposer is one of the two copies
that can save another. So a worker refuses every stamp up to those of its failed proposals, like a Paxos acceptor, and the refused proposer continues above them (`ContentStamps`).

A restart with a lower clock forgot that refusal. Each worker now logs a bound of the stamps that it proposes or applies, and refuses up to it after a restart.
A proposal does not wait for that record's sync, or one stalled disk would fail writes that its two peers can save.

A restart during such a stall still lost the bound. It is now also in a marker, which needs no disk. A reboot clears that, but then each copy recovers from both peers, and so fetches the failed attempt.

**Repairs ignored the refusal.** If both attempts failed, on different copies, a read repaired the earlier one onto the proposer of the later one and returned it. The later body then won.
A merge now obeys the same promise as a proposal (`StampNegotiation`): before a copy stores a stamp below its promise, the peer that holds it raises it above that promise.
That is a Paxos round of two copies. If both peers hold the stamp, its content is chosen and nothing is raised, so a catch-up writes nothing on the peers.

| Other option | Why not |
|---|---|
| A raise by a repeated write (built, now removed) | It protected the 201, but no read |
| A raise by every read of a stamped leaf | After a restart every stamp is below the promise, so each first read would be a write |
| A raise by the failed proposer alone | It only moves the wrong answer to a read that the other two copies answer |

Reading the protocol as Paxos showed two more gaps: a copy with a higher stamp acknowledged a repair whose content it did not keep,
and a proposal could arrive after its proposer had lost its promise with its disk. A proposal now names its proposer's incarnation.
`OpenEditBugTest.copyWithAHigherStampDoesNotAcknowledgeARepair` and `delayedProposalOfALostDiskDoesNotReplaceTheSavedBody` each fail without their check.

**Copies that diverged under an earlier release** have no stamps, and equal digests. Only `verify` compares bodies, so it starts their repair (`ContentRepair`): a copy that shares a body with one peer
gives it the lowest stamp, and anti-entropy replaces the third. A saved body is on two copies, so three different ones are only reported.
`VerificationTest.replacesABodyThatDiffersByThatOfTheOtherTwoCopies` failed before.

**Cost.** 9 bytes in each replicated leaf, in data files and backups. One small log record per second in a worker with replicated writes. Stored leaves keep their digests. After a failed proposal or a restart, a node refuses the replicated writes in flight, which are repaired or retried (reasoned).

**Test.** `AttachmentTest.copiesConvergeOnTheSavedContentOfAReplicatedRevision`.

`OpenEditBugTest.savedBodyWinsWithClockSkew`, `savedBodyWinsOverALaterAttemptThatOverlapsIt` and `savedBodyWinsIfAClockDecreasesDuringARestart`, also `…ThatLosesTheStamp`.
`bodyThatWasReadWinsAfterBothAttemptsFailed` failed before the negotiation. `allReadsReturnOneBodyUnderRandomFaults` passed 600 seeds, but its default 40 also pass without the negotiation, so it guards only against regressions of the protocol as a whole.
