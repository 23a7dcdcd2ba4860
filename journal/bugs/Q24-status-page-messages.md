# Q24, Q25, Q26, M26: false and missing messages of the status page

**Found by** an independent test in Chromium, run by a model.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| Q24 | The only live node "does not answer", in alternation with a message on the session | A late response counted as a silent node, although a node delays it while it waits for peers | A late response blames no single node, and keeps the previous reason. The prompt names the lost quorum, and the status after it the silent nodes |
| Q25 | The release dialog of a `held` order promised writes, and showed only the reference | One fixed text | It names the order, the database, the holds and the pending erasure |
| Q26 | A preview omitted holds, and its button counted purged ids. An emptied search kept its filter. An HTML 502 blamed the selector | The dry run had no `retained_count`, and the page took every `SyntaxError` for the selector's | The dry run has it, the button counts the matches, and a response without JSON has its own error |
| M26 | A wrong password without a quorum, and blank holds and backups, had no message. Typed text was wiped. The button's label was unreadable in dark mode | Every 401 reloaded the page, and only the summary showed a reason | Only a refused cookie reloads it. Those sections show their reason, a changed form is kept, and the button has its own colors |

The silent nodes are named only after the password, because a node without a quorum cannot tell whether the cookie was signed out.

**Tests.** `StatusPageTest`: `asksForThePasswordOnANodeThatCannotConfirmTheSession`, `previewsSubmitsFindsDownloadsAndReleasesAnOrder` and `reportsTrueCountsAndErrorsAndKeepsTypedInput`.
