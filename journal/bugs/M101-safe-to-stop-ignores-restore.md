# M101: `safe-to-stop` ignored a restore or reshard

**Found by** an independent test, run by a model.

**Symptom.** The command succeeded during a reshard, which then failed because the node had stopped.

**Cause.** It checked only the quorums and the changes of nodes, but a restore needs every node.

**Fix.** It refuses while a staging database exists, and names `abort-restore`.

**Test.** `AdminServiceTest.refusesStopDuringARestore`. **Cost.** An abandoned restore delays a rolling restart until it is aborted.
