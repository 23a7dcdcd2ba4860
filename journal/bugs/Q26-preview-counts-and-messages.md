# Q26: The status page's preview omits holds, contradicts its button, and reports an HTML 502 as a syntax error

**Found by** an independent test, run by a model. It needs plain use.

**Cause and fix.** It shares both with other bugs: [false and missing messages of the status page](Q24-status-page-messages.md).

**Test.** `StatusPageTest`: `asksForThePasswordOnANodeThatCannotConfirmTheSession`, `previewsSubmitsFindsDownloadsAndReleasesAnOrder` and `reportsTrueCountsAndErrorsAndKeepsTypedInput`.
