# Where the bytes of attachments go

Storage and replication handle documents of at most 24 MiB, and every read loads all leaves. An
attachment must stream, be erased within 10 s of a purge on every copy, and never be lost while a
leaf uses it.

Up to 4 KiB, the bytes are in the revision. Larger attachments are chunks of 256 KiB, stored as
deleted hidden documents, so that no index, feed or count needs a change. The hard part is deciding
when a chunk may go.

## Options

| Option | Why not |
|---|---|
| Chunks replicate as documents, and a copy covers those of a purged leaf | Covers spread and are permanent. An update that keeps a stub can exist on one cut-off copy while the other two purge its parent. It survives the watermark, and the covers would destroy its data. Each chunk would also keep a registry entry |
| A watermark also covers every leaf that uses an older upload | A purge that ended in 503 and takes effect late would remove saved writes of any generation |
| A quorum agrees on a fence before chunks go | The fence needs consensus, and a cut-off copy could not erase what it knows is purged |
| **A copy stores a leaf only with its chunks, and erases unused chunks alone** | Chosen |

With that invariant, a leaf on two disks has its bytes on two disks, and erasure is local and needs
no cover. If a leaf turns up after its chunks were erased, the copy that sends it has them.
`AttachmentTest` scripts that case. The timeout for unused chunks affects no safety property: an
edit whose chunks are gone gets 503.

The one exception is a chunk that every copy has lost. The leaf is then merged without it, because
anti-entropy would otherwise stop for the whole shard.

## Keys

A chunk's key is its owner's `high`, 12 bits of the owner's `low`, and 52 bits of a hash of the
owner's key and the bytes. A random upload id would have to stay out of the revision hash, and two
copies could then hold one revision with different chunks. Two chunks of one document collide with
a probability of 3e-11 at 128 MiB, and of 2e-14 at 4 MiB. Two of 400 million owners share
their 76 bits with a probability of 1e-6. At first nothing detected either. Longer keys would change every table of the store, so three checks were added:

- A copy that has the key compares the bytes, and refuses the upload if they differ. Trying another id
  would need the id in backups, for an event that no user will see.
- A copy that missed the upload may hold other bytes under the key, so the leaf has 128 more bits of
  each hash and a download skips that copy. That costs one SHA-256 pass for each download.
- A copy knows all owners of one `high`. If two share the 76 bits, it loads both before it erases a chunk.

A late chunk names the covers that its upload saw, and a copy with other covers refuses it.

## Figures

Three nodes with two workers each on one shared machine, at a load of about 11 on 32 cores. One
client, random bytes, medians in milliseconds.

| Size | Samples | `PUT` | Multipart `PUT` | `GET` | `GET` as Base64 |
|---|---|---|---|---|---|
| 1 KiB | 300, with a cold JIT | 7.9 | 7.9 | 2.2 | 2.3 |
| 1 MiB | 40 | 24 | 25 | 6.1 | 10 |
| 64 MiB | 4 | 705 | 678 | 181 | 442 |

Six concurrent uploads of 128 MiB took 3.8 s. A purge of two documents with 64 MiB each took 9 ms.

## Open

- A copy that catches up fetches chunks outside the rate limit of catch-up, and its round with that
  peer waits for them.
- Inline Base64 is buffered with its request, so PouchDB cannot push more than about 48 MiB at once.
