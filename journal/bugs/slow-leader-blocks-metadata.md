# One slow voter blocked all metadata changes

**Found by** an independent test of the operator's tools on real processes, run by a model.

**Symptom.** With one voter's incoming messages delayed by 1 to 3 s, deletions and restores got 503 "No majority" for as long as the delay lasted.

**Cause.** That voter led. Its heartbeats stayed within MicroRaft's timeout of 3 s, but a read through it takes up to three delays, and has the same timeout.

**Fix.** A leader steps down once its calls to a majority of the voters have exceeded their timeout of 1 s for 2 s. Voters that are down do not count, because they could elect no successor.

**Failed attempt.** Stepping down alone failed 1 of 30 seeds at 2.9 s. The former leader became a candidate, raised its term at each election timeout, and deposed its successors. It now ignores pre-vote responses for 10 s.

**Cost** (reasoned, not measured). If all links take over 1 s, each voter causes an election every 30 s. If only the former leader can win, the election takes 10 s. Each command still waits up to 5 s for the slow node's confirmation, and that node's own requests may get 503.

**Test.** `SlowVoterTest`.
