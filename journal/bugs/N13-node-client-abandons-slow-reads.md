# N13: the Node.js client abandons slow reads for a dead node

**Found by** an independent test of the clients, run by a model.

**Symptom.** With one node down, 11 of 24 reads that took over 1 s failed with `ECONNREFUSED`.

**Cause.** Each timeout aborted its attempt, and the last candidate was the dead node.

**Fix.** A slow read continues beside the next attempt. The first answer aborts the others.

**Cost.** Up to four attempts of one read are open at once.

**Test.** `conformance/routing.test.js`: a slow read succeeds.
