# N281: the scenario `faults` checked a removal before the members had it

**Found by** a review of that scenario, by a model. No run has shown it.

**Symptom** (reasoned). A correct quorum read through a removed node would count as a violation of `FENCED_NODE_GIVES_NO_VERDICT`.

**Cause.** The test was wrong. It read as soon as node 0 reported `stable`, but each other node applies a committed state only after its own disk sync.

**Fix.** The scenario first reads the topology through each remaining member. It does not wait for the removed node, whose reads must still fail.

**Test.** The scenario.
