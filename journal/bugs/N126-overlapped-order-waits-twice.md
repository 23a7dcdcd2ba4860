# N126: a selector order waits twice for unused chunks

**Found by** two failures of the scenario `faults`, run by a model. A review of the first fix, by another model, found the other paths.

**Symptom.** Two minutes after the last fault, selector orders were still `saved`.

**Cause.** Each audit gave running uploads a minute before it erased unused chunks. An order is audited again if later ones overlap it, if its coordinator changes, if its cohort joins a later one, and after a move.

**Wrong guess.** More frequent log rewrites did not help, and were undone.

**Fix.** The minute starts at the copy's last upload or replacement of an attachment, and not at the audit. Once those stop, no audit waits beyond one minute after them, or after the copy's catch-up.
While they continue, the audit for overlapping orders omits the step on a copy that has completed it in this process, with the same store and no damage since. It still rewrites the log.

**Why that omission is safe.** The first audit erased every chunk that was unused at `saved`. A purge erases its document's chunks in its own commit or, for colliding keys, before the copy confirms any audit, so a purge between the two audits does not need the step.

**What remains.** See also [J23](J23-restarts-renew-the-minute-for-chunks.md). While attachments keep changing, a new coordinator, a restart or a move waits up to a minute again, and a merged cohort half a minute longer.

**Cost.** One flag in the audit's request. An upload that has sent no chunk for a minute can get 503 as soon as an order is saved, instead of a minute later.

**Tests.** `OrderGracePeriodTest`, and the unchanged scenario. In one run, the last of 389 orders was `erased` 67 s after the last submission.
