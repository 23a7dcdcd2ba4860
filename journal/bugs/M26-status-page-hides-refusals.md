# M26: The status page gives no reason for refusals without a quorum, loses typed text, and has an unreadable label in dark mode

**Found by** an independent test, run by a model. It needs a fault.

**Cause and fix.** It shares both with other bugs: [false and missing messages of the status page](Q24-status-page-messages.md).

**Test.** `StatusPageTest`: `asksForThePasswordOnANodeThatCannotConfirmTheSession`, `previewsSubmitsFindsDownloadsAndReleasesAnOrder` and `reportsTrueCountsAndErrorsAndKeepsTypedInput`.
