# A key for each use of a log segment

## Problem

The [first design](encryption.md) gave the log one key for each directory. A wipe therefore still wrote zeros over whole segments, and a block that the device had remapped stayed readable for as long as the node lived.
Its three reasons against segment keys were real: a record is encoded before its segment may exist, it can span several, and one lost key would cost 64 MiB.

## Options

All were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A key block at the start of each segment, as in all other files | The ready segments of a plaintext log have no room for it, so a log could not start to encrypt in place, nor on a full disk. Every offset in a segment would change |
| Encrypt below the record format, with a new key at each start | Erased and unused zeros would decrypt to noise. The segment that a start continues needs one more key for each start, without a bound, so a crash loop on a full disk would run out of slots |
| The key of the segment in which a record starts | The tail of a record would outlive the keys of the file that holds it |
| A key for each MiB of positions, known at the append | 200,000 keys and ciphers for 200 GB |
| **Each byte under the key of the segment that holds it, encrypted at the commit** | Chosen |

## Decisions

**The commit encrypts, not the append.** A batch waits for its segments anyway, and now also for their keys. Keys are added for all ready segments at once, so a commit rarely waits. Until then a batch is plaintext in memory, and a read of it needs no cipher.

**Two keys.** A stripped segment leaves a header file, which replay must still read. So the strip destroys the payload key, and the retirement the metadata key. Both happen before the file becomes free. A destroyed key stays in memory while a running read may need it.

**Keys name ranges, not files.** The segment in which encryption begins has a key from that position on. A wipe zeroes exactly what no destroyed key covered, so mixed logs and lost keys need no case of their own.

**The nonce of each start stays.** The ready segments get new keys at a start, but the one that it continues keeps its key. 48 random bits separate the starts there.

**A record names its keys with 16 bits.** Checksums cover the ciphertext, so without that a key file from another history would decrypt valid records to noise. Such a record is now damage, except with probability 2^-16.

**One table, stored twice.** A slot has 128 bytes. An update overwrites its block in one file, syncs, and then does the same in the other, so it needs no free space. The table keeps 16 spare slots.
A start takes the union of both files, and then destroys what the log no longer needs, which repeats an interrupted destruction. Each round of compaction costs two more syncs.

**A start skips the ready segments whose former keys are destroyed.** It used to zero them all, which is up to a twelfth of the log. It still does after a torn batch or any damage.

## What went wrong

- The key id first had 32 bits. Those two bytes failed three simulated tests, all for one seed with segments of 1 KiB. One has a log of five segments on a full disk, where the live records then left too little for a read repair.
  Two flip a bit in a marker, which now spanned two files, so they silently injected no fault; they now assert that they did. The id went back to 16 bits, which keeps the former 9 bytes for each record. The first test's margin remains that small.
- A fourth test waited for such a marker in single files, saw it only after an index had flushed it, and so held a write beyond its timeout. It now searches across adjacent segments.
- The tests' decryption of a file in place assumed one key, and failed for a file that starts within a record's metadata.

## Not measured

CPU and device bytes against the former design. The number of cipher calls is unchanged; each read adds up to four binary searches among the keys, and each write one more checksum.
