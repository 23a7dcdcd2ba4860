# Q53: a view row repeats at a page boundary

**Found by** a review of the code, by a model.

**Symptom.** A streamed view returns a row twice if its document gains an emission with a lower key between two batches.

**Cause.** A row's position ends with its number among all emissions of its document, so the new emission moves it past the position at which the scan resumes.

**Fix.** From feature level 6, a page starts at the first row with the key and the id of the last one, and the shard skips as many of those as were already read. An update of other rows does not change that number.

**Rejected.** Numbering only the emissions with equal keys in the terms: copies with different numberings would repeat rows in a mixed cluster.

**Cost.** Each page reads those rows again, usually one. The request has a further number.

**Test.** `BatchBoundaryTest.unchangedRowsOccurOnceIfTheirDocumentChangesOtherRows`, in both directions, with gained and lost emissions and with equal keys.
