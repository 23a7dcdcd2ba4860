# M18: a PouchDB pull with a local filter and `query_params` got 400

**Found by** an independent test, run by a model.

**Symptom.** Such a pull failed at once.

**Cause.** PouchDB sends the parameters of a filter that it runs itself, and `_changes` refused unknown names.

**Fix.** A request with `style` and `include_docs=true` but no `filter`, which is PouchDB's form, may have any parameter. `_changes?patient=p1` still gets 400.

**Test.** `couchdb-parameters.csv`.
