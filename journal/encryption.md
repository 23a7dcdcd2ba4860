# Encryption at rest

## Problem

`grep` found record numbers and scans in a node's files, and a data directory held the hash keys that confirm a purged id ([K22](bugs/K22-hash-key-confirms-guesses.md)).
Encryption had to keep three things: the eraser zeroes one record without touching its neighbors, erasure works on a full disk, and a request costs at most 5% more CPU.

## The earlier study

Its prototypes ran on a busy AMD EPYC guest.

| Option | Result |
|---|---|
| AES-256-GCM on 930 B | 0.6 to 0.8 µs with a key for each file, and 1.0 to 1.2 with one for each record. On 4 KiB, 0.7 |
| AES-256-CTR on 930 B | 0.2 and 0.6 µs |
| A key for each document, in an append-only tree (5M and 50M keys) | 1.5 to 1.9 KB and 16 to 17 µs for each purge, against 10 KB and 130 µs for zeroing two uncached records. A read takes 2.7 to 3 µs more. The current root yielded 0 of 300 purged keys, and a former root all 300. Rejected: it saves about 0.7 of 15.6 device bytes, and needs 16 B of memory for each document or a second uncached read |
| A new root key at each destruction | Remapped blocks become unreadable, but only if the root is in storage that can delete it, and no disk snapshot can be restored. Rejected, because an old or remounted disk must still start |

It proposed GCM for each payload and index region, and one key file with a key for each use of a file. It expected that keys would save 3.3 of 15.6 device bytes.

## Decisions

**Counter mode, not GCM.** Index readers fetch arbitrary windows that span regions, and their formats were changing at the same time. Counter mode keeps every offset, so it fits below `FileHandle`, and no index, registry, snapshot or metadata format changed.
The existing checksums detect damage. The price is that nothing detects deliberate changes, which the guide states.

| Bytes | Into another array | In place |
|--:|--:|--:|
| 36 | 229 ns | 310 ns |
| 930 | 170 | 179 |
| 4,096 | 258 | 277 |
| 65,536 | 2,454 | 4,089 |

That is thread CPU time of one run on a busy EPYC with VAES, including `Cipher.init`. Each call allocates 192 B. A call costs about the same up to 4 KiB, so the number of reads matters, and their size does not.
Each key keeps an initialized `Cipher`, so that a call expands no key.

**A file holds its own key.** The first block has it twice, wrapped by the directory's key. The central key file of the study was not built. By reasoning, it needs two more syncs for each new file and for each destruction,
free slots on a full disk, and a collection of keys whose files an operator or a crash removed. And a copy of a running directory would pair files with a key file of another time. The header needs none of that, and costs 4 KiB for each file.
An unreadable first block loses the whole file. That is new only for a registry file, whose entries then come from a peer.

**Each worker's directory has its own key file,** because it can be a disk that is replaced by itself. One more covers the metadata and the access log. Each is stored twice, and overwritten in place, damaged copy first.

**The log first had one key for each directory, and a nonce for each start.** [Segment keys](segment-keys.md) have since replaced that key. It departed from one key for each use of a file:

- A record is encoded before its segment may exist, and can span several.
- The key of a segment would be a single point of loss for 64 MiB, where damage today costs one record.
- Segments are reused without zeros already. Only a deletion or a rewrite wipes them, and their header files must stay readable for replay.

The keystream offset is the log position, which one process never writes twice. A torn batch or a copied directory is continued by another process, with another nonce: 48 random bits, and 16 of the key's id.
Two starts that write the same position collide with probability 2^-48. Each record stores the nonce, so a start needs no write of a key, and no record depends on another. That takes 9 bytes.
So log segments were still erased by zeros, and a remapped block of the log stayed readable with the node's keys.

**Record metadata is encrypted too.** The study left headers in plaintext. But they hold digests of revisions, covers and the names of consumers. Only the type, sizes and link remain. Checksums cover the ciphertext, so finding and verifying records needs no key.

**The layer refuses a second write of an offset,** and any write with a key of another process. That found a real nonce reuse in its first run: `RegistryWriter` wrote zeros to page 0, and later the header.
It also ends the reuse of spare index files, and gives the access log a new file after each restart.

**Encryption never ends.** A worker whose metadata is gone does not know the feature level, and its compaction would write plaintext. So a directory that has decrypted anything encrypts from then on.

**A key file is created only after the data has been read.** Otherwise lost key files would get a new key, and every record would look damaged and be discarded.

## Measurements

Three nodes of `purgedb dev` and the generator on an idle machine with 32 EPYC cores; 500,000 cached `clinical` documents, `q=24`, an open loop at 30,000 requests/s with its searches, 25 s after a warm-up of 25 s.
The two builds differ only in the default of `dev`, and ran alternately. No request failed or was wrong.

| | Plaintext | Encrypted | Ratio of medians |
|---|---|---|--:|
| Server CPU for each request, µs | 303.0, 290.7, 294.8 | 305.7, 301.5, 298.8 | 1.023 |
| Bytes written to the device in the whole run (`write_bytes`), GB | 25.4, 25.4, 25.2 | 24.9, 24.5, 24.8 | 0.975 |
| Bytes passed to write calls, sockets included (`wchar`), GB | 7.3, 7.4, 7.3 | 6.5, 6.7, 6.7 | 0.91 |
| Load, s | 10.0, 8.3, 8.5 | 8.8, 8.4, 9.0 | 1.03 |
| p99 of creates, ms | 200, 36, 45 | 14, 17, 15 | |
| p99 of word searches, ms | 224, 46, 57 | 33, 31, 30 | |
| p99 of a bare echo, ms | 3.3, 1.6, 1.5 | 2.0, 1.5, 1.8 | |
| Steal time, % | 2.3, 0.05, 0.05 | 0.15, 0.05, 0.14 | |

The CPU ranges overlap. The lower tails were not expected; the likely cause is that no index file is zeroed, which was not isolated.
Device bytes fell by 2.5%, not by the study's 21%. The run is too short for an erasure pass of the indexes, where most of their zeros arise. Its device bytes are over three times its written bytes, probably because small writes dirty whole pages.
Not measured: searches alone, uncached data, restart time, the rate of online encryption, and encrypted backups.

## Keeping the searches for purged bytes honest

`FileSearch` serves the tests and `purgedb search-files`. It applies every nonce of a segment to all its bytes, at its present and its former position, so it depends on no intact record.
It throws if it cannot unwrap a key. The simulator's check of erased bytes, and the system tests, first find a live document.

## What went wrong

- Joining the decrypted versions of a file without a separator made a false match: one ended in `body`, and the next began with a random digit.
- In the simulator, a node at first got its late key at any restart. The rewrite that follows failed a test that forbids rewrites, and would have hidden faults of the eraser in others. Now only the random faults add a key.
- Swapping directories gave an encrypted one to a simulated node without a key. It stopped correctly, but the simulator knew only the refusal of a wrong identity.
- `status` showed the new key id although a full disk had prevented the write of a key file. It now shows none until both copies are written. No test covers that report.
- A voter on an empty disk stored the Raft log in plaintext for a second, because the permit came from its cache, which is filled later. While the cache is empty, the level to which the log leads now gives the permit too.
- An independent test, run by a model, made `search-files` report a clean node for a quoted id, for Latin-1 input and for a text that a client had sent with JSON escapes. It now strips the input, refuses other encodings, and also searches each text with its escapes decoded.
  Enumerating the escaped spellings of a pattern was the alternative, but each JSON library escapes other characters.
- The same test gave it 20,000 lines and 74 MB, which had not finished after 230 s of CPU. It now uses one Aho-Corasick pass.

## Limits

- Destroying a key overwrites one block. If the device has remapped that block, it and the node's keys reveal whatever remains of the file.
- Rotation keeps the directory keys.
- The cluster simulator damages only `key.0`. `KeyFileTest` damages and tears either copy.
- `DeviceFaultTest`, which needs a loop device, has not run with encryption.
