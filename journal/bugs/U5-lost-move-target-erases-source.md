# U5: the removal of a move's target as lost erases the intact source

**Found by** an independent test, run by a model, as an unconfirmed lead.

**Symptom.** After the cut-over, `node remove --lost` of the target makes the source erase its copy.

**Cause.** The cut-over removes the source from the placement, and it does not return.

**Not changed.** The shard then has two intact copies, as after any lost node. A second loss gets 503, not a wrong answer. This was checked only in the simulator.

**Test.** `MoveTest.lossOfTheTargetAndAPeerAfterTheCutOverRefusesService`, which needed no fix.
