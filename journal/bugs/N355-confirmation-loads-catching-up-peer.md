# N355: confirmations bypass the limits of catch-up

**Found by** a comparison of the scenario `heal` with 0.3.0, run by a model. No release had the defect.

**Symptom.** At 70% load, about 450 searches failed while the returning zone caught up, with a p99 of 3 s. Catch-up took about 100 s instead of 35 to 42 s.

**Wrong guess.** That searches wait for the lagging copy. Timers showed the delays on the two current copies, which carry the load of all three.

**Cause.** There a confirmation takes over 50 ms, so it was hedged to the lagging peer. That peer fetched the page's documents from the saturated node, in the class of queries and without the rate limit.

**Fix.** While a current, responsive peer has the request, the hedge to a peer that is catching up waits for 1 s.

**Measurement.** One run on 4 cores switched the fix every 4 s. Without it, lagging copies fetched up to 1,500 documents a second as queries, and with it almost none.
Catch-up averaged 2,800 and 4,700 a second, but its rate also rose with time, which favored the fix. No search failed at that size, so the run does not prove that this was the only cause.
`heal` was not repeated at the load that showed the symptom.

**Cost** (reasoned). If the current peer's disk stalls while the other peer catches up, a scan waits 1 s for each page instead of 50 ms.

**Test.** `UnsavedChangeTest.confirmationCallsACatchingUpPeerOnlyAfterTheCurrentPeerStalls`.
