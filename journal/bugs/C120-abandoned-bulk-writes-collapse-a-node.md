# C120: a slow coordinator never recovers from abandoned bulk writes

**Found by** a load of 400M documents on sixty nodes, run by a model.

**Symptom.** One node lost 3 of its 8 cores. Its clients, with a timeout of 30 s, fell from 120,000 to 8,000 documents/s and stayed there for 6 minutes. A `_bulk_docs` took 330 s on that node, which refused none.
Other clients got the internal error `node_overloaded`, without a word on what was stored.

**Causes.**
- A request ran to its end after its client had closed the connection. All requests share `EditWindow`, so each retry slowed the others.
- `ConcurrencyLimit` refuses only an excess that has lasted, and a pause of 625 ms between arrivals ended one. Retries after a timeout arrive seconds apart.
- The error of one edit became that of the request, even one that says `Nothing was stored.`

**Fix.** No edit of a closed connection leaves `EditWindow`, and the first such failure ends its request. Purges still run to their end.
At a standing delay of 5 s or more, consecutive excess arrivals form one excess. `node_overloaded` becomes `service_unavailable`, and the reason of a failed `_bulk_docs` says that any subset may be stored.

**Limit.** Live requests share the window equally. If one node has more concurrent requests than it can finish within their timeout, and fewer than its limit, each stores only a part.

**Cost.** A client that closes its connection without awaiting the response may get only some of its documents stored.

**Tests.** `EditWindowTest.retryDoesNotWaitForTheEditsOfAClosedConnection`, `ConcurrencyLimitTest.shedsArrivalsThatAreSecondsApart`, `DocumentRoutesTest.failureOfOneDocumentStatesTheOutcomeOfTheBatch`.
