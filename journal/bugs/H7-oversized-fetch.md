# An oversized fetch blocks catch-up

**Found by** independent stress and history tests, run by a model.

**Symptom.** 64 documents with 150 conflicts each, or one with 73 leaves on 100,000 revisions, kept a node from catching up or recovering.

**Cause.** A fetch counted only content, and no message could exceed 128 MiB.

**Fix.** `DocumentSizes` counts histories and covers, for fetches and backup pages. A message may have 1 GiB, which only a single document can approach.

**Rejected or failed.** An admission limit alone cannot bound merged or stored documents. Splitting a message would save no memory, because the receiver needs the whole document to merge it.

**Cost** (reasoned, not measured). A very large document occupies the connection for large messages while it is sent.

**Test.** `CatchUpSizeTest.fetchCountsHistories` and `TcpTransportTest.deliversAMessageAboveTheQueueLimitAndReportsProgress`.

## A document above 1 GiB

The limits permitted 1,000 leaves with 100,000 revisions each, or 1.6 GB, which no message holds.

**Fix.** A document of over 256 MiB with its histories refuses replicated revisions with 413. Ordinary updates and purges still succeed, and a merge of three such copies fits one message.

The error first advised a purge of some leaves. An independent test by a model showed that this raises the size, because a cover is larger than the ancestor that it replaces.
Covers travel in the same message and must count, so the error now advises a purge of the whole document.

**Limits** (reasoned). No client is known to come near this size. A larger document of an earlier release, or one that exceeds the heap, must be purged.

**Test.** `EditRulesTest.refusesAReplicatedRevisionOnceTheHistoriesApproachTheMessageLimit`. No document of that size was transferred.
