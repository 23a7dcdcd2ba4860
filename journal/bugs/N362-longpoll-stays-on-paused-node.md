# N362: a longpoll of the Node.js client stays on a paused node

**Found by** an independent test of the clients, run by a model.

**Symptom.** A live PouchDB feed through `createShardAwareFetch` got no more changes after its node was paused.

**Cause.** An attempt, and with it the probes of its node, ended with the response head. A longpoll sends its head before it waits.

**Fix.** The attempt of a longpoll lasts until its body is complete, so a failed probe sends it to another node. That includes `POST`, which PouchDB uses for filters. Requests share their probes, so that many waiting feeds cost one probe in each `failoverTimeoutMs`.

**Rejected.** Aborting any body after a failed probe would end downloads and continuous feeds at each short pause of a node. Resending a longpoll with `since=now` would skip changes.

**Cost.** The caller of a longpoll sees no heartbeats, and its body is buffered. A client with a waiting feed probes that node once per second.

**Test.** "a GET longpoll of the global fetch leaves a node that pauses after the response head" and its variants, in `conformance/routing.test.js`.

## Other bodies

A continuous feed, a download or a longpoll with `since=now` cannot be resent, so its body must fail.

**Failed attempt.** Such a body was aborted after ten consecutive failed probes. An independent test, run by a model, showed that this ended healthy feeds and downloads: in a full connection pool, the probe waits behind
the bodies that it watches. That is worse than the bug, so it was undone. Counting arriving chunks would need a wrapper for each kind of stream, and would still end idle feeds in such a pool.

**Fix.** A failed probe counts only if a second one, on a connection outside that pool, also gets no response for 3 s. Three consecutive ones abort the body.
That connection lacks the caller's certificates and proxy, so no error counts, and a timeout only if the client has ever connected directly to the node.

**Regression.** An independent test, run by a model, showed that both probes also time out behind a download that saturates its link, or in a busy event loop.
So they count only while the body gets no chunk, and another node answers. A client with one URL aborts nothing.

**Cost.** A long body of the global `fetch` is copied once. One direct connection to each node that serves a long body, and one more per second while the pool is full.

**Test.** "a continuous feed fails after a long pause of its node, and an idle feed in a full connection pool does not", "a body that flows outlasts failed probes" and "a body outlasts the timeouts of its probes …".
