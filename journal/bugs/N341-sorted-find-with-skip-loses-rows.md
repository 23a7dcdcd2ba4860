# N341: a sorted `_find` with `skip` lost rows during updates

**Found by** an independent test of the core under load, run by a model.

**Symptom.** Of 300 documents that always matched, `skip` 100 returned 160 to 192 instead of 200.

**Cause.** The skipped matches were final after the scan. A row that then moved among them was dropped too, and no skipped match took its position.

**Fix.** A sorted query reads its last 256 skipped matches as rows, and drops that many after the final sort. An earlier skipped match counts at the position at which it was read.
If over 256 documents move before those rows, all of them are skipped, and a result below `limit` starts again with twice as many skipped rows as have moved. It has sent nothing by then; 0.5.0 answered 503. A streamed result repeats the whole `skip` in its second scan.

**Cost** (reasoned). Those 256 documents count against the 4 MiB of one batch.

**Tests.** `FindRoutesTest.deepSkipOmitsExactlyThatManyDocuments`, with up to 390 moved documents, and
`sortedResultListsUpdatedDocumentsAtTheirNewValues`. In the last, a document that is inserted before the skipped one is now the one that is skipped.
