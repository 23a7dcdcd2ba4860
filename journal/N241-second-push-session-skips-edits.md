# N241: a second push session keeps a position from before a restore

**Found by** an independent test of the fix for [N240](N240-live-push-skips-edits-after-restore.md), run by a model.

**Symptom.** A device never resent a removed document if it ran two live pushes during the restore, or lost the response to its next session's first checkpoint.

**Cause.** Any checkpoint with two sessions counted, and its history still named the first.

**Fix.** The stored history prefixes the id of an unverified session, so that it matches none on the device. If that session writes again, all others become unverified too.

**Remains.** A second session from before the restore counts if the first writes no checkpoint after it. Its write equals that of a new session whose first batch ends at that position.

**Cost** (reasoned, not measured). A device with concurrent pushes may compare its documents once more.

**Tests.** `LocalDocumentsTest`, with an expected failure.
