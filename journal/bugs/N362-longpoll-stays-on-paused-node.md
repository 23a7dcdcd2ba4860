# N362: a longpoll of the Node.js client stays on a paused node

**Found by** an independent test of the clients, run by a model.

**Symptom.** A live PouchDB feed through `createShardAwareFetch` got no more changes after its node was paused.

**Cause.** An attempt, and with it the probes of its node, ended with the response head. A longpoll sends its head before it waits.

**Fix.** The attempt of a longpoll lasts until its body is complete, so a failed probe sends it to another node. That includes `POST`, which PouchDB uses for filters. Requests share their probes, so that many waiting feeds cost one probe in each `failoverTimeoutMs`.

**Rejected.** Aborting any body after a failed probe would end downloads and continuous feeds at each short pause of a node. Resending a longpoll with `since=now` would skip changes.

**Other bodies.** A continuous feed, a download or a longpoll with `since=now` fails after ten consecutive failed probes, so a short pause ends nothing and a long one looks like a lost connection.

**Cost.** The caller of a longpoll sees no heartbeats, and its body is buffered. A client with a waiting feed probes that node once per second.

**Test.** "a GET longpoll of the global fetch leaves a node that pauses after the response head" and its variants, and "a body of the global fetch fails after a long pause of its node, and survives a short one", in `conformance/routing.test.js`.
