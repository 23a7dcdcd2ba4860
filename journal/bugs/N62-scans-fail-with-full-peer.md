# N62: scans of saved changes failed with one full peer and one stopped peer

**Found by** an independent test of the confirmation of scans, run by a model.

**Symptom.** `GET /{db}`, `_all_docs` and `_changes` got 503, although every change was saved and point reads succeeded.

**Cause.** A copy forgot its peers' acknowledgements at a restart, and they trail a write by a round or two. It asked the full peer to store those changes, and that peer accepted only 1 MiB.

**Fix.** A copy saves the acknowledgements with its cursors. For later changes, the full peer uses the half of the disk reserve that read repairs may use.

**Still open.** Scans get 503 if the changes that the stopped peer had yet to acknowledge do not fit there, until that peer returns or space is freed.

**Rejected.** Answering without a confirmation: if the stopped peer proposed a change, the remaining copy cannot tell whether it was saved, and an unsaved deletion would hide a match from an order.
Recording each quorum on the proposer would not help in that case either.

**Failed attempt.** A build that counted the full peer's answer as a confirmation made the expected failure pass. It was dropped, because it accepts any unsaved change in the same way.
No other case of `UnsavedChangeTest` noticed that; the same shortcut for [point reads](N81-reads-need-repair-space.md) returned an unsaved revision on every seed.

**Cost** (reasoned, not measured). One more sequence for each peer in the copy's attribute, and one more periodic write of it after the last change.

**Tests.** `UnsavedChangeTest.acknowledgedChangeNeedsNoSecondConfirmationAfterARestart`; `feedListsASavedChangeThatNoPeerAcknowledgedOrCanStore` is expected to fail.
