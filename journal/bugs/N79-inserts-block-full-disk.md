# N79: a disk that filled during inserts blocked the log

**Found by** an independent test of the fix for H19, run by a model.

**Symptom.** Another program filled the disks while eight clients inserted batches of 50 kB documents. Afterwards every purge and query got 503.

**Cause.** Admission used the periodic measurement of free space. A batch grew beyond the allocated segments, and its commit waited for a segment that only a
later commit could free.

**Fix.** A document or chunk is appended only if the ready segments hold it beside the space of purges and compaction (`LogSpace`). Otherwise it waits for an
allocation, and gets 507 if that fails. The admitting copy reserves the bytes during its proposal.

**Failed attempt.** Order records first waited too. Allocation queues behind writes, so `orderIsAcceptedWhileTheCopiesShedWrites` failed. Hidden records of up
to 64 KiB now skip the wait while the disk is above its reserve.

**Cost.** A write waits for allocation before its proposal, instead of during its commit. One run with documents of 1 kB to 8 MB, on a loaded machine,
took as long as on 0.3.0. Latency was not measured.

**Test.** `FullDiskAdmissionTest.insertsLeaveSpaceForPurges`.
