# Bug 436: an owner's keys fill an executor's slow link (partly fixed)

- **Found by** the independent test of limits. At 512 kbit/s, an owner with 2,000 keys started five matches a second, and another application's match rolled back.
- **Cause.** Every block with a start repeats all keys of the owner in the feed, 64 kB ahead of the renewals.
- **Fix.** A feed omits an `OwnerKeys` that equals the last one that it has sent for that owner. The hashed events are unchanged, and executors of 0.2.0 keep the keys until their lease ends.
- **Tests.** `feed_sends_an_owners_many_keys_once_and_again_after_each_change`, and `leases/owner-keys-fill-slow-link`, also with `--keys 200 --kbit-per-s 64`.
- **Open.** A feed's first copy, and each change, is still one event. 2,000 keys take 8 s at 64 kbit/s, which costs the lease: `leases/first-owner-keys-fill-slow-link`. The event replaces the whole list, so sending it in parts needs a new message. `Allowances` cannot be omitted, because each one restarts the executor's count.
- **Cost.** 20 bytes for each feed and owner with four or more keys.
