# D188: `restore --selector` dropped a corrected document with attachments

**Found by** a reading of the code by a model. It was never released.

**Symptom.** A backup failed to read a chunk of a match, and then wrote the corrected state of that document. The restore silently omitted both.

**Cause.** The filter remembered an omitted document until its last frame, which the interrupted state lacks.

**Fix.** The first frame of each state decides again. It costs nothing.

**Test.** `LaterOrderFilterTest`
