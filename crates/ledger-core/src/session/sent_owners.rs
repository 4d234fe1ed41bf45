//! Keeps a lease's feed from repeating an owner's keys.
//!
//! Each block that starts a delegation has all keys of its owner, up to 64 KiB, which can fill a slow
//! link ahead of the renewals. An executor consumes every height of its lease, from whichever voter,
//! and keeps the keys until the lease ends. So it has all that this feed has sent.

use std::collections::BTreeMap;

use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{LeaseEvent, PrincipalId};
use xxhash_rust::xxh3::xxh3_128;

/// A smaller event is about the size of a grant, and not worth an entry in each feed.
const MIN_OMITTED_BYTES: usize = 128;

/// The hash of each owner's last event, if that was large.
#[derive(Default)]
pub(super) struct SentOwners(BTreeMap<PrincipalId, u128>);

impl SentOwners {
    pub fn remove_repeated_keys(&mut self, events: &mut Vec<LeaseEvent>) {
        events.retain(|event| {
            let &LeaseEvent::OwnerKeys { owner, .. } = event else { return true };
            let encoding = encode_value(event);
            if encoding.len() < MIN_OMITTED_BYTES {
                self.0.remove(&owner);
                return true;
            }
            let hash = xxh3_128(&encoding);
            self.0.insert(owner, hash) != Some(hash)
        });
    }
}
