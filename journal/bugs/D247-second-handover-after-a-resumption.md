# D247, D248, X249: a second handover after a former primary had served again

**Found by** an independent test on real processes, run by a model. They are regressions of the first fix for a lost successor (J2).

Each needs a rejoin that waits in `unresolved`, `promote --force` on the former primary, and the return of its successor.

| Id | Symptom | What the first handover had left |
|---|---|---|
| D247 | The rejoin dropped records that were saved after the release of an order | The standing repetition of that order |
| D248 | The same keep file returned a document that was purged since | The kept revision, which is a new root |
| X249 | The rejoin returned a removed member of `_security` | The digests of the merged settings |

**Cause.** A handover may be repeated only because the former primary does not change between its runs. The promotion ended that, and kept the link.

**Fix.** That promotion ends the link, so no handover follows, and neither database is erased. It is refused while the peer answers as a standby, whose own promotion is then about to finish.

Keeping the link until a handover has begun was rejected: the first message follows the phase at once, and its sender cannot tell whether it arrived.

**Tests.** In `HandoverTest`: `formerPrimaryServesAgainWhileItsSuccessorIsUnreachable` and `formerPrimaryDoesNotServeAgainWhileItsStandbyAnswers`.

**Cost.** A successor that returns is not merged, and does not stop the former primary. The command says so before it takes effect.
