//! The digests that a voter syncs before their results may be published.
//!
//! The log has a block's result only in its successor. Once three voters have synced the digest,
//! any three that restart include one that refuses to report another.

use crate::local::LocalNode;
use crate::{Action, AgreedDigest};

/// The records of one voter. They fit one sector, so that a driver replaces them atomically.
pub const MAX_RECORDED_DIGESTS: usize = 5;

#[derive(Default)]
pub(crate) struct DigestRecords {
    /// The contents of the last `Action::RecordDigests`, or of the disk before the first.
    digests: Vec<AgreedDigest>,
    unsynced: Option<AgreedDigest>,
    /// The last digest that this process has synced. An earlier one's sync may have failed.
    pub(crate) synced: Option<AgreedDigest>,
}

impl DigestRecords {
    pub(crate) fn new(digests: &[AgreedDigest]) -> Self {
        Self { digests: digests.to_vec(), ..Self::default() }
    }

    /// Has no effect during a write or while the records are full, so the caller repeats it.
    pub(crate) fn request_record(&mut self, local: &mut LocalNode, digest: AgreedDigest) {
        if self.unsynced.is_some() || self.synced == Some(digest) {
            return;
        }
        let mut digests = self.digests.clone();
        digests.retain(|other| other.position != digest.position);
        digests.push(digest);
        // A digest covers all earlier results, but only a committed entry is certain to be replayed.
        let commit_position = local.get_commit_position();
        let last_committed = (digests.iter().map(|digest| digest.position))
            .filter(|at| {
                *at <= commit_position && local.get_log().get_term(at.index) == Some(at.term)
            })
            .max();
        digests.retain(|it| it.position > commit_position || Some(it.position) == last_committed);
        if digests.len() <= MAX_RECORDED_DIGESTS && digests.contains(&digest) {
            local.actions.push_back(Action::RecordDigests(digests.clone()));
            (self.digests, self.unsynced) = (digests, Some(digest));
        }
    }

    pub(crate) fn complete_write(&mut self) {
        self.synced = self.unsynced.take();
    }
}
