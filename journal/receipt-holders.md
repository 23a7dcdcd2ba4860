# Receipts name the holders that they do not cover (F603, F604)

**Found by** independent tests of 0.6.0, run by a model. A stopped purge consumer expired, the order became `erased`, and nothing named the mirror that still held the documents (F603).
`verify-receipt` printed "authentic and erased" although a repository's `purged_through` preceded the erasure (F604).

## Consumers

A consumer misses purges after an expiry, and after it loses its registration: by `DELETE`, a restore, a reshard, a deletion or a promotion. It then also misses every *later* order.

| Question | Options | Choice |
|---|---|---|
| When is the removal recorded? | Each of the five Raft rules writes a marker; or one property exists from the registration on | The property `_consumer_mirror/<name>`, which holds the token of the last consistent registration. It is copied like the list of repositories, and a consumer is detached whenever the token differs from its registration. No rule changed, and a late write can only name a consumer too often |
| When has a reseed ended? | A new request; or the first commit of the new registration | The commit. The documented steps discard the old mirror before it, so existing consumers need no change |
| Is the list stored or computed at export? | Computed, like `repositories`; or stored, like `unerased_disks` | Stored by the audit. A computed list would lose an entry that has no property, and would add consumers that had confirmed the order. So an old receipt keeps the name, and `verify-receipt --consumers-reseeded` confirms it |
| A new `cause` of `unerased_disks`, or a new member? | A node or standby of 0.6.0 cannot parse an unknown cause, but ignores an unknown member | The member `unconfirmed_consumers` |
| How many copies must have expired it? | A majority, as for status 410; or any | Any. A moved copy has a live checkpoint without having delivered anything |

A standby gets the properties in a separate member of the settings. As an ordinary setting, a standby of 0.6.0 would refuse the unknown name, and the stream would stop.

**What remains.** Below feature level 7 only expiries are named. A consumer of 0.6.0 gets its property with its first commit or its `DELETE` after the raise.
A gap from lost copies is known only once the consumer reads, so an order that ends before its `DELETE` does not name it.

## Repositories and devices

`verify-receipt` prints one sentence for each repository whose time does not follow `erased_at`, and for unconfirmed devices. They fail it only with `--require-all-holders`:
between two backups that is the normal state, and scripts of 0.6.0 rely on the exit status.

**Tests.** `UnconfirmedConsumerTest`, `VerifyReceiptCommandTest`, `PropertyTransferTest` and `ErasureApiTest`.
