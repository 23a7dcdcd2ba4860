# N173: an upload that paused in a large JSON part was closed after 15 s

**Found by** an independent test of the fix for N5, run by a model.

**Symptom.** Multipart uploads that paused inside over 64 KiB of JSON were closed before their 30 s.

**Cause.** `StalledClientMonitor` applied the limit of downloads to their memory.

**Fix.** Every upload gets the limit of uploads. [N172](N172-stalled-uploads-delay-other-uploads.md) has the cost.

**Test.** `StalledClientMonitorTest`.
