# N220: after a purge of 0.3.0, a device's conflict gets 403

**Found by** an independent test of the fix for N190, run by a model. It is a regression of that fix.

**Symptom.** A device and the server edit the same leaf, on a branch far below a purged revision. The device's push is refused as purged.

**Cause.** `StemmedAncestors.mayPrecedePurge` needs a spared marker. Release 0.3.0 wrote none.

**Fix.** The evidence is now in the leaf, and the spared markers are gone. An edit that extends a leaf below a purged history stores that leaf's generation and a digest of those purges (`SparedAncestor`).
Descendants inherit both, so neither stemming nor the origin of the covers matters. Only a later purge whose covers do not reach down to that generation changes the digest.

**Rejected on paper.** A marker among the covers, written by the edit: any change of the covers appends a purge record and fails concurrent uploads.

Release 0.5.0 replaced both by the [ancestry bound](../ancestry-bound.md).

**What cannot be fixed.** The device's edit branches from a revision that was superseded before the purge, or by a release that recorded no proof, and lies below the stemmed part of the purged history.
A stemmed ancestor of the purged revision has the same form: an unknown hash of that generation, on a known parent. The stored state is equal in both cases, so admitting the edit admits that ancestor, with its content.
The edit gets 403, as in [L9](L9-short-history-bypasses-purge.md), and stays on the device.

**Cost** (reasoned, not measured). About 11 bytes in each such leaf, in data files, messages and backups. An edit of a document with exact covers scans them once or twice more.

**Tests.** `RandomPurgeHistoryTest.conflictOfABranchThatAnEarlierReleaseSparedIsAdmitted` and `purgeOfAConflictOfASparedBranchRefusesNoOtherConflict`.
Open part: `expectedFailureConflictWithAnEditOfAnEarlierReleaseIsAdmitted`.
