# N234: the history checker rejected a documented status

**Found by** a run of the scenario `faults`, by a model.

**Symptom.** `DELETE /{db}` got 202 while two of its nodes were stopped, which the checker reported as a violation of the API.

**Cause.** The test was wrong. The guide to backups documents 202 for an interrupted deletion, as it did in 0.3.0.

**Fix.** The checker permits 202 for the deletion of a database alone. It still counts as saved, so the user must be refused from then on.

**Test.** The recorded history of that run passes `bin/scenario check`.
