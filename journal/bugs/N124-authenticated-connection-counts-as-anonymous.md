# N124: an authenticated connection counts as anonymous

**Found by** repeated runs of the HTTP tests on two contended cores, run by a model.

**Symptom.** At the connection limit, a new connection closed one whose client had shown valid credentials.

**Cause.** The acceptor let the worker read a socket before it added the socket to `ConnectionTable`. If the first request won that race, the table listed the socket as anonymous afterwards, for good.

**Fix.** Reading starts after the socket is in the table.

**Cost.** None.

**Test.** The tests of the connection limit in `ResourceIsolationTest`. They do not force the race: one failed in 3 of 9 contended runs without the fix.
