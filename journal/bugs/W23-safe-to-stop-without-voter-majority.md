# `safe-to-stop` of a non-voter ignores a missing majority

**Found by** an independent test of topology changes, run by a model.

**Symptom.** With two voters down, two non-voters were restarted in turn. Reads then got 503.

**Cause.** The majority was checked only for the stop of a voter. But a restarted node needs a leader before it counts toward the lease of another.

**Fix.** `StopSafety` always requires the majority.

**Cost** (reasoned, not measured). None.

**Test.** `AdminServiceTest.refusesStopOfNonVoterWithoutVoterMajority`.
