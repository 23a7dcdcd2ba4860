# D30: an order from the status page erased documents that its preview did not show

**Found by** an independent test in Chromium, run by a model.

**Symptom.** "Erase 0 documents irreversibly" purged a match that was written after the preview. So did a preview with another document, or of a database that was since deleted and created again.

**Cause.** The page bound the order to its preview only by `max_matches`, which is at least 1 and names neither the documents nor the database.

**Fix.** A dry run returns `preview_token`, a keyed digest of the database's instance and of the matching ids. An order with a token repeats the dry run, and gets 409 if the token differs.
From feature level 6 the request stores the token, and the decision compares it with the prepared matches, so a write during the order cancels it too. The button names the database.

**Cost** (not measured). An order with a token scans once more. A dry run scans twice if it is within `max_matches` and one shard has over 100 matches.

**Tests.** `StatusPageTest.erasesNothingButThePreviewedDocumentsOfThePreviewedDatabase` and `PreviewedOrderTest`.
