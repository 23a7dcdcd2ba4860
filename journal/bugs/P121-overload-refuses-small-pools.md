# P121: who gets the 503 of an overloaded node

**Found by** a comparison of the documents, run by a model.

**Symptom.** The operations guide promised that a client with fewer connections than the concurrency limit never gets this 503. The scheduling page limits lower classes to 8 requests during an overload.

**Cause.** The limit counts the requests of all clients of a node. A class is shed, and restricts the lower ones, only while at least 64 of its requests are in flight.

**Fix.** The guide says "never" again, for the connections of all clients together. An earlier correction had excepted any overloaded higher class, which a single small pool cannot cause. The code is unchanged.

**Not possible** for each client separately: any number of clients can have one connection each, so a node could then refuse nothing.

**Test.** `LoadShedderTest.admitsEveryRequestWhileAllConnectionsAreFewerThanTheLimit`, which needed no fix.
