# D430: a recovery through a relay could lose a saved write

**Found by** a review of the fix for [C330](C330-bad-sector-blocks-peer-recovery.md), by a model, and reproduced in the simulator. It was in no release.

**Symptom.** A write was saved on nodes 0 and 2. Node 2 was wiped, and recovered through node 1, because node 0 had an unreadable sector. Node 1 then returned to an earlier snapshot, and node 0 was declared lost.
Reads returned the earlier revision, and no copy reported a loss.

**Cause.** The recovery released the source for good once the relay had pulled its changes, although the copy itself did not have them yet. A relay that was declared lost ended the recovery of a rebooted copy likewise.

**Fix.** The release is provisional until the round with the relay is complete. The copy requires the source again if the relay takes a new incarnation or is declared lost, and after its own restart.

**Cost.** Such a recovery repeats its 20 failed rounds.

**Tests.** In `TransientReadErrorTest`, `wipedCopyReportsALossIfItsRelayIsRolledBackAndItsSourceIsLost`, `rebootedCopyRequiresItsSourceAgainIfItsRelayIsLost` and `restartedCopyRequiresItsSourceAgainInsteadOfItsRelay` failed on all 8 seeds.
