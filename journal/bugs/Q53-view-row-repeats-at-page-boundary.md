# Q53: a view row repeats at a page boundary

**Found by** a review of the code, by a model.

**Symptom.** A streamed view returns a row twice if its document gains an emission with a lower key between two batches.

**Cause.** A row's position ends with its number among all emissions of its document, so the new emission moves it past the position at which the scan resumes.

**Open.** Numbering only the emissions with equal keys fixes it, but copies with different numberings would repeat rows in a mixed cluster.

**Test.** `OpenViewBugsTest`, expected to fail.
