# Chunks wait until the rules have tested their write

**Problem.** A selector may read the digest or length of an attachment, which is known only after its last byte. Release 0.4.0 stored the chunks first, and erased them after a refusal.
They were on disk after `erased` ([N250](bugs/N250-refused-upload-outlasts-receipt.md)), and their erasure broke a concurrent retry that shared them ([N303](bugs/N303-failed-upload-erases-chunks-of-retry.md)).

| Option (all examined on paper) | Result |
|---|---|
| Encrypt each upload with a key in its leaf | Changes the formats of leaves and backups. Equal uploads get different content, so the revision hash needs a second hash of the plain bytes. Every download decrypts, and tests that search files for purged bytes pass vacuously |
| Always receive the whole upload first | One path, but databases without rules would pay for a second pass |
| A copy with rules refuses the chunks of a write that it has not tested | Chosen |

At the first refusal, the coordinator keeps the remaining chunks, and [reads the earlier ones back](bugs/U12-three-reported-leads.md): in memory for a JSON body, and otherwise in an unlinked file that is encrypted with a key in memory, like a large bulk body.
Once the write is complete, it sends it with the first chunks. The copy runs its admission test, and returns the digest of its rules. Later chunks carry only that digest, which the copy compares in the task that stores them.

So a chunk on a copy either passed that copy's rules, or preceded the rule there. The order's audit erases the unused chunks of the second kind, as before. No failure handler erases anything, so a crash of the coordinator leaves nothing either.

A copy may refuse because it lags. The coordinator therefore submits the edit anyway, and its admission answers 403 from a quorum, or 503 for the missing chunks.

**Cost** (reasoned, not measured). Without selector rules, 10 bytes in each chunk request. With them, up to four chunks are sent twice, the write needs one more quorum read, and receiving and storing no longer overlap.
A streamed upload above 1 MiB then needs space on its coordinator, and gets 503 without it.

**Test.** `UploadRuleTest`, and `StalledUploadTest.uploadThatIsRefusedForItsDigestLeavesNoChunk` and `retryOutlastsAFailedAttempt`.
