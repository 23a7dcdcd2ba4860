# N201: slow syncs on one disk made purges fail

**Found by** an independent test of the fix for K10, run by a model. No release had the defect.

**Symptom.** With 300 ms for each sync on one of three disks, every `_purge` of 500 ids got 503, and its documents stayed readable.

**Cause.** A few slow syncs make an eraser's round overdue, whatever the number of purges. The peers then allowed one purge per second, which does not shorten such a round.

**Fix.** The throttle was undone, so K10 is open again for one or two slow disks.

**Test.** The tester's script delayed the syncs of a real node. The project has no test of it, because the code is gone.
