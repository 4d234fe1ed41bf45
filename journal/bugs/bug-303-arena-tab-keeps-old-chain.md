# Bug 303: an arena tab keeps the chain of a stopped server

**Cause.** The page loads its settings once, and a restarted server has a new chain.

**Fix.** Each action names the page's chain. The server refuses another one before it charges anything, and the page then reloads.

**Tests.** `arena.test.js` restarts the server under an open tab.
