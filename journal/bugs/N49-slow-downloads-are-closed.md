# N49: downloads on a slow link are closed

**Found by** an independent test of the fix for H30, run by a model.

**Symptom.** At 16 Mbit/s, the node closed 59 of 100 downloads that were all advancing.

**Cause.** Waiting downloads shortened the stall timeout to 1 s, and only a write to the socket counted as progress. A slow reader takes far longer to drain the socket's buffer.

**Fix.** A download is not stalled while the kernel has sent it data in the last 15 s. A stalled one is reset, as in H31.

**Cost.** A client that stops reading holds its buffers for 20 s while others wait.

**Test.** `AttachmentRoutesTest.downloadIsResetOnlyAfterALongPause`.
