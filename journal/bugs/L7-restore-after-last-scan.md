# An order became `saved` on a restored database that it had not scanned

**Found by** a model's reading of the code, and shown in the simulator.

**Symptom.** A restore came between an order's last scan and `saved`. It returned a match, and the order became `saved` without purging it.

**Cause.** The restore ignores a pending entry, and [the check of the database](L7-order-resumes-on-another-database.md) applied only to an unfinished scan.

**Fix.** A finished scan starts again too.

**Cost.** One more scan in that case.

**Test.** `OrderEvidenceTest.orderScansAgainAfterARestoreBetweenItsLastScanAndTheStateSaved`.
