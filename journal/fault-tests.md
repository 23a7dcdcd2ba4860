# Fault tests on real processes

**Problem.** A history checker that passes proves little until it has been seen to fail on a real server.

**Removed rules**, each patched into a copy of the jar and run with `bin/scenario faults --rounds 1`:

| Removed | Result |
|---|---|
| The barrier before queries | 1,471 violations in 4 checkers |
| Only the second peer's round in a recovery | **Not caught.** The copy still needs an incarnation from both peers, and the fault keeps the second peer unreachable. The simulator catches this one |
| The second peer's round and its incarnation | 809 violations in 7 checkers |

Between the second and third run, the disk faults were extended to last until the node answers an
authenticated request; a cold JVM spends about a second on the password hash.

**Wrong guesses.**

- `_compact` does not flush an index's buffer, so the first erasure test found no term in any file before
  the purge. It now adds documents until the buffer is flushed. The same precondition failed again when
  that limit rose from 4,096 to 60,000 documents, so the test reads it from `IndexConfig`.
- The first 200 from `/_up` after a heal is not the end of a reseed. A copy that has heard of one peer's
  expiry serves again if its other peer times out, and refuses once that peer answers. With 20M purges this
  gave a reseed time of 7 s where the reseed took minutes. The scenario now waits for `is_converged`.
- The proxy first kept every connection attempt of a split and delivered it at the heal. After 19 minutes
  the nodes needed up to 12 s to reconnect, probably for that reason. An attempt that ends while its
  link is blocked is now dropped, as a lost SYN would be.

**Later checkers** (replays, races, attachments, receipts and the purge feed) have been seen to fail only on
the constructed histories of `PromiseTest`, not on a patched server.

They found no wrong answer, but one history of a healthy cluster had a create that took 10 s and ended in
"no quorum". An earlier attempt may have been stored, so the copy could not promise that its 409 stored nothing
and answered 503, which the coordinator retried on every copy until the timeout. That answer is now final.

**Revocations, fenced nodes, selector orders and registry files** were added for 0.2.0. The server of 0.1.0, which
promises none of them, served as the faulty one:

| Checker | On 0.1.0 |
|---|---|
| `FENCED_NODE_GIVES_NO_VERDICT` | 27,249 violations; the declared node also never exited |
| `REVOKED_USER_IS_REFUSED` | **None** in two short runs. The window needs a cut-off node that is asked for the last user within a fault of at most 3 s |
| `ERASED_BODY_IS_IN_NO_FILE`, for superseded bodies | **None.** The first run rewrote its logs all the time (see below), and the second ended before a selector order was seen `erased` |

The last two have therefore failed only in `PromiseTest`.

- A grant with an unknown outcome may take effect after any later revocation, which would excuse every later 200.
  Each grant therefore goes to a new user, and is sent once.
- The first version deleted a database every few seconds and sent selector orders in every run. Both rewrite whole logs,
  so the searches of the files could no longer have found a body that the eraser had missed. They became `--rewrites`.
- Repeating the filler's ids does not bound the registry: an id that is purged again adds an entry. At 2,500 purges/s
  and the default catch-up rate, an empty disk took 50 s to recover after 3 minutes. The filler now sends half as many,
  and `faults` raises `catch_up.min_rate`.
- No request shows whether an id is in a registry file. A copy writes one about every 30 s of a run. Three rounds had 216
  replays and 115 new documents of ids that were wholly purged more than 60 s earlier.
- A 503 from overload has no checker of its own, because the API gives every 503 an unknown outcome.

**Runs for 0.2.0.** Ten runs of `faults` on the builds that led to it (seeds 301 to 304, 311 to 313, 321 to 323; 1.96M
requests) and two of `record` on separate machines found no violation.
