# N235: a transport test counted another channel's disconnection

**Found by** a run of all tests on a loaded machine, by a model.

**Symptom.** `TcpTransportTest.reconnectsToARestartedNode` once received the message that it expected to be lost.

**Cause.** The test was wrong. A shared connection reports its failure once to each channel, so the test restarted the server before the failed connection attempt.

**Fix.** It waits for the reports of the sending channel alone. Its assertions are unchanged.
