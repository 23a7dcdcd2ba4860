# J44: bytes of an upload that an order refused outlasted `erased`

**Found by** `bin/simulate --orders`, in 2 of 2,800 seeds, and by a reading of the code by a model.

**The two seeds** were not recorded. The history suggests that they ran before [deferred chunks](../deferred-chunks.md): the simulation was written two minutes before that change, and exempted failed uploads from its check.
The exemption is gone, and 2,800 seeds of 0.6.0's development build pass without it.

**A second cause** gave the same symptom. A copy that lacked the chunks of a write fetched them from a peer, after it had tested the write against its rules. If an order was saved and audited meanwhile,
the fetch went on storing chunks that the audit had not listed. The write then got 403, and those chunks stayed for 10 minutes after `erased`.

**Fix.** The audit interrupts every running fetch of its copy. The edit or merge then starts again, with a test against the current rules.

**Cost.** One chunk of each running fetch is read twice.

**Test.** `UploadRuleTest.chunkThatACopyFetchesDuringTheAuditIsNotStored` failed on all 8 seeds.
