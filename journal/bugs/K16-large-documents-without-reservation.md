# K16: large documents were held without a reservation

**Found by** the developers, by reading the code.

**Symptom.** None was observed. A scan reserved 8 KiB for each document, and any number of forwarded reads of large documents could wait for memory.

**Cause.** The estimate of `DocumentLoader` ignored the record sizes, and only local reads checked the bound of 256.

**Fix.** A scan also reserves its largest record. Every quorum read on a copy checks the bound, and its refusal is final, so that the coordinator does not read
without a reservation instead.

**Fix of `_all_docs`.** Its fetch knows the order of the rows. A worker sends a document above its share only if its size times its row index is at most 2 MiB. The first row always passes,
and documents of 100 kB still come 20 at a time.

**Remains.** The first batch of `_changes`, `_find` or a search has one document from each answering worker, and can exceed the share of its coordinator. Since [C121](C121-large-answers-exhaust-the-heap.md), only one such batch of a work class does so at a time. A full fix needs rows without
bodies and a second fetch in every reader, and was not built. `expectedFailureFirstBatchOfChangesFitsItsReservation` shows it.
An attempt started a listing with one document, and doubled each batch. It only moved the excess: after 31 small documents, one batch received 12 MiB, against its limit of 4 MiB.
Letting only one worker exceed its part of the batch was rejected on paper: with 128 shards, a feed of documents above 16 KiB would get one row for each round trip.

**Cost.** One more key lookup for each scanned document. Reasoned, not measured.

**Tests.** `LargeDocumentMemoryTest`.
