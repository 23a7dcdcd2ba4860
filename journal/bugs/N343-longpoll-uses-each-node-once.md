# N343: a longpoll of the Node.js client used each node only once

**Found by** an independent test of the fix of [N362](N362-longpoll-stays-on-paused-node.md), run by a model.

**Symptom.** An idle live pull survived the restarts of two nodes. When the third was paused, it received no more changes.

**Cause.** A request listed its candidate nodes once, and a longpoll with heartbeats can last for hours.

**Fix.** When the node of a waiting longpoll fails its probe, every node without a pending attempt becomes a candidate again.

**Rejected.** Doing so after each failed attempt would repeat a request for ever if every node fails it.

**Any read.** If all other nodes failed while one was paused, a read waited for the paused one. It now tries them again after each failed probe, unless another attempt is still within its time.

**Cost.** None.

**Test.** "a longpoll whose last node pauses returns to a node that failed earlier" and "a read that waits for a paused node returns to the nodes that refused it" in `conformance/routing.test.js`.
