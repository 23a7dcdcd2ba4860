# Rebalancing ends with unequal copy counts

**Found by** a random check of move plans, run by a model.

**Symptom.** Growing from 10 to 15 nodes in five zones with `q=15` left one node 4 copies and another 2. It took more than three zones, and showed in 2 of 400 such changes.

**Cause.** The planner tried only direct moves, and each shard of the fuller node already had a copy in the zone of the other.

**Fix.** When all moves have ended, the planner looks for two moves through a third node. Log entries of earlier releases are replayed without this step. Longer chains are not searched; the test needs none.

**Cost** (reasoned, not measured). Two more moves for each such pair of nodes.

**Test.** `TopologyRulesTest.changesOfEqualZonesEndBalancedWithSeveralDatabases`.
