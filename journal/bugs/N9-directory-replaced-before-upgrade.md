# N9: receipts omit a directory that was replaced under 0.2.0

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After an upgrade, a receipt is `erased` with no `unerased_disks`, while the former directory holds the body.

**Cause.** 0.2.0 recorded neither a replacement nor the identity of a directory.

**Not fixed.** Its files hold no unambiguous evidence of a replacement.

**Test.** `ReplacedDirectoryTest.receiptNamesNoDirectoryOfRelease020WhichRecordedNone` shows the limit. It copies the directories; the reported trigger, a restart on an empty one, needs the 0.2.0 program.

**Why no fix exists.** Two histories leave the same files to the upgrade: in one the operator copied a directory and kept the original, and in the other nothing was copied. Naming every upgraded node instead would tell users to destroy disks that do not exist.
