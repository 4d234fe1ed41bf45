# Bug 305: a slow listing could not be followed

- **Symptom.** "Read again, and watch from there" never converged once the listing took over 16 s, as with 2 million records over HTTP.
- **Cause.** A node keeps 40 blocks for watches, and the watch had to start at the listing's height.
- **Fix.** `followChanges` without a height lists the settled view at one height from an archive, and continues with the changes after it. Both work for the whole retention, and pin nothing on any node.
  The manual recommends the watch only for a few records.
- **Tests.** `cli/tests/feed/consumers.rs` continues a listing across wiped archives. The case `watches/slow-listing-cannot-be-followed` used the old recipe, which still gets `gap`; it now follows the documented one, with the same 20 s pause,
  several pages, and deletions on both sides of its position.
