# The status page's session and stale data

The page was behind Basic authentication. A browser keeps those credentials until it exits, and no script can discard them. The files hold no data,
so they are public now and include a form for `/_session`. A 401 omits its Basic challenge if the request has `X-Requested-With`; otherwise
a mistyped password would open the browser's own dialog.

Only the summary line showed a failed poll, and a paused node needed the full request timeout of 15 s. Each section now turns gray once its
poll is 4 s late, without abandoning the request, so a slow cluster of many nodes still updates.

Receipts were the five latest of a database, so five newer orders hid an unfinished one. Each group of states has its own query and limit.
