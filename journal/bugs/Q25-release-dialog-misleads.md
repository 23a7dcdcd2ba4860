# Q25: The Release dialog of a `held` order says that its documents can be written again, and names neither the database nor the order

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [false and missing messages of the status page](Q24-status-page-messages.md).

**Test.** `StatusPageTest`: `asksForThePasswordOnANodeThatCannotConfirmTheSession`, `previewsSubmitsFindsDownloadsAndReleasesAnOrder` and `reportsTrueCountsAndErrorsAndKeepsTypedInput`.
