# N392: `faults --moves` waited for a removed node to serve

**Found by** a run of `bin/scenario faults --moves --rewrites --rounds 6`, by a model. It failed at its 83rd fault.

**Symptom.** `FORMER_DIRECTORY` hit a node whose removal had just begun. The removal completed, the node rightly answered that it is no member, and the scenario timed out.

**Cause.** The test was wrong. That fault and `UNMOUNTED_DIRECTORY` waited for `/_up` even on a leaving node, unlike the wait at the end of every fault.

**Fix.** For a leaving node, that answer also ends the wait, but only once the cluster reports the removal as complete. Other nodes must serve as before.

**Test.** The scenario itself. The timing was not forced, and the six rounds were not repeated.
