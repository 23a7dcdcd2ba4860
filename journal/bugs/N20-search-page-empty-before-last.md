# N20: a search page is empty before the last

**Found by** an independent test of the core, run by a model.

**Symptom.** Paging with `include_docs` stopped early, and missed unchanged matches.

**Cause.** Hits that stopped matching before their documents were read were omitted, and could be the whole page.

**Fix.** Such a page is replaced by the next one.

**Cost.** One more search in that case.

**Test.** `QueryRoutesTest.searchPageIsNotEmptyWhileAnUnchangedMatchRemains`.
