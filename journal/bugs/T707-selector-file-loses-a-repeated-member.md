# T707: `erase --selector` erases more than its file selects

**Found by** an independent test, run by a model, before the release.

**Symptom.** With `{"$or":[{"patient":"p0"}],"$or":[{"type":"a"}]}`, the command erased 20 documents, of which 10 met both conditions. `export --selector` wrote another patient's records. The API refuses that selector.

**Cause.** The command parsed the file and sent the result, which had only the last of two equal members. F602 had the same cause in the status page.

**Fix.** `ScopeOptions` refuses a repeated member, and sends the file's own text.

**Test.** `EraseCommandTest.refusesASelectorWithARepeatedMember`. It was not run without the fix; the independent test's script erased the documents before it, and none after it.
