# An aborted history showed 8 lost revisions on targets of selector orders

**Found by** an independent test of client histories on 0.3.0, run by a model.

**Symptom.** In one recording that [a node's exit](H3-chunk-fetched-as-document.md) ended early, the checker missed 8 saved revisions.

**Cause.** Unknown. Orders that were still running, and so not yet recorded, would explain it. That recording was not examined again.

**Attempt to reproduce.** The same recorder and checker ran twice on a development build of 0.4.0: three nodes, two minutes each, with selector orders, attachments and random faults.
The 152,000 events and 58 erased orders showed no lost revision. The only reports were 35 downloads of an attachment by an ancestor's revision, which 0.4.0 permits.

**Fix and test.** None, because no defect was shown. Two short runs do not rule one out.
