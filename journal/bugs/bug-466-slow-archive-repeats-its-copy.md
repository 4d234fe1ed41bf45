# Bug 466: a wiped archive with a slow disk never finished its copy

- **Found by** the independent test of the history.
- **Cause.** The margin above the peer's oldest height grew only if the view expired during its transfer, and not if it expired while the new history was being synced.
- **Fix.** A `gap` anywhere in a copy doubles the margin.
- **Test.** The case `history/slow-archive-repeats-its-copy`.
