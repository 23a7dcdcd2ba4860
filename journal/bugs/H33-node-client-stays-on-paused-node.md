# H33: the Node.js client stays on a paused node

**Found by** an independent test of the clients, run by a model.

**Symptom.** Reads of design documents and listings got no answer.

**Cause.** Only a request for an ordinary document had a timer.

**Fix.** A design document is routed like any other. For every other request, the client probes `/_up` after each timeout, and leaves the node if the probe gets no answer either.

**Rejected.** A plain timeout would repeat every slow query on further nodes.

**Cost.** One probe a second for each request whose response has not begun.

**Test.** `conformance/routing.test.js`: a read leaves a paused node.
