# C12: an overload halves the goodput of global searches

**Found by** an independent test, run by a model, and by the run on [sixty nodes](../sixty-nodes-0.5.0.md).

**Symptom.** Twelve nodes of one worker answered only half of their searches in two of three runs of `bench --documents 1500000 --rate 16000 --query-factor 12 --connections 4096 --timeout 10`.

**Cause** (from reading). All coordinators prefer the same third of the nodes, hedges have no budget, and queries outlive their clients.

**Open.** No fix was tried yet. It shows only under measured load on an idle machine, so it has no test.
