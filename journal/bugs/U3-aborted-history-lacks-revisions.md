# An aborted history showed 8 lost revisions on targets of selector orders

**Found by** an independent test of client histories on 0.3.0, run by a model.

**Symptom.** In one recording that [a node's exit](H3-chunk-fetched-as-document.md) ended early, the checker missed 8 saved revisions.

**Cause.** The recorder, not the server. It wrote an order to the history only once that was `erased`, or at the regular end. A node's exit ended the run early, and no order becomes `erased` while a node is down.
The checker therefore saw the purges of the open orders, but not the orders.

**Evidence.** A recording of 75 s on a development build of 0.6.0 had 55,000 events, 21 orders and 16 faults, and no lost revision. It was then cut at four times:

| Cut after | Open orders | "Lost" revisions without those orders | With them |
|---|---|---|---|
| 15 s | 5 | 5 | 0 |
| 30 s | 9 | 18 | 0 |
| 45 s | 13 | 24 | 0 |
| 60 s | 17 | 46 | 0 |

As in the report, all of them were on documents that orders select. The original recording was not examined again. Two earlier runs on 0.4.0, with 152,000 events, had no lost revision either.

**Fix and test.** None in the server.
