# Users, revocation and password hashing

A password hash costs 160 ms of CPU, and a request about 0.1 ms. So credentials are cached, and each cache delays a
revocation or helps someone who guesses passwords.

## Where users live

| Option | Verdict |
|---|---|
| In the metadata group, as first designed | Each change rewrites and sends the whole metadata, which holds 8 MiB. A purged user would stay in the Raft log, and `_users` could not be replicated from CouchDB |
| An ordinary database | Chosen. Purge, erasure, `_changes` and replication apply unchanged |

`UserWriter` sits beneath every route, so that a new route cannot store a plaintext password. A replicated revision
with `password` is refused, since hashing it would give one revision id different bodies. A user who is no
administrator never reaches the general document handlers in `_users`: admission sends it to two small handlers.

## Revocation

Only the last option was built.

| Option | Verdict |
|---|---|
| Read the user for each request | One more quorum read per request |
| A long-lived cache, invalidated through the metadata | Needs a Raft majority, and a crash between the edit and the invalidation leaves the old password valid |
| A lease of 1 s from the start of the read; a change is acknowledged 1 s after it is saved | Chosen. It holds across crashes and partitions, with no new message |

The price is a second for each change of a user, and a read for a user who sends a node less than one request per
second. Creation does not wait, because absence is not cached.

`_security` is in the metadata, and document requests never wait for the metadata group. At first a node that reached
a shard's quorum but no voter kept the old object.

| Option | Verdict |
|---|---|
| Poll any node while no voter answers | Built, but bounds nothing: a request right after a heal is admitted first |
| Carry the version on the data path | The node learns of the change after it has admitted the request, which is too late for a write |
| A lease of 1 s on a poll of a majority of the voters, or else of each shard's nodes | Chosen. The change is acknowledged once it intersects both kinds of majority and older leases have expired |

The first version needed a majority of every shard, so the failure of two voters that shared a shard made the whole database
answer 503. One shard that is not moving suffices for the intersection, and the poll also waits for the other responsive holders.

The intersection failed during a move. After a cut-over from C to D, B and D confirmed a revocation, while A and C had missed both
changes and granted leases to each other. A revocation now needs a majority of both placements, and a node that is being removed
as lost no longer counts as having confirmed.

The administrator needs no lease. Other callers cost a map lookup and a clock read, and each active database two polls
of the voters per second and node.

## Guessing and floods

The first version had one queue of 16 hashes, which any client could fill, and cached verified headers for all clients.
That cache answered guesses at once: with the queue full, a wrong password got 503 and the right one 200. Now the cache
is keyed by client address, and the queue is fair by address and then by name.  A request takes its slot in the in-flight budget only after admission, or
waiting logins could use up that budget.

Behind a proxy the addresses are equal, so that cache still answered guesses there.

| Option | Verdict |
|---|---|
| A list of trusted proxies | Unsafe until it is configured, and no help behind NAT or a TCP proxy |
| A cache per connection | A proxy shares its connections between clients |
| Keep only the latest password per name, address and `X-Forwarded-For` hop, and per connection | Chosen. Each hash gives a guesser one immediate answer, plus one per shared connection |

The header needs no trust, because it only separates entries; the queue's fairness uses the socket's address. A pending
hash is shared under the same rule, or a full queue would answer 503 to every guess but the right one.

The figures below predate the per-connection entry, which replaces the map lookup of Basic credentials.

| Cached path, one thread, after warm-up | ns |
|---|---|
| Administrator, Basic | 36 to 53 |
| User, Basic | 101 to 120 |
| Cookie, with its HMAC computed each time | 587 to 739 |

So cookies have no cache.

## Empty `members`

In CouchDB, a security object with only `admins` makes a database public. Here that admits nobody, and the role
`_public` is the explicit form.
