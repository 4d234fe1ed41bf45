//! One watch: a cursor into the retained blocks, and what its client has of a delegation.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_ledger_state::{BlockEffects, Viewer};
use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{Error, Token, WatchFilter, WatchPart};

use super::Tokens;
use super::watch_cache::{PendingKeys, SnapshotTag};
use crate::View;

pub(super) struct Watch {
    pub filter: WatchFilter,
    /// Its rights are those of the latest state, so a withdrawal also ends them for old blocks.
    token: Option<Arc<Token>>,
    /// The keys of the block that is being sent in parts, and the position of the next part.
    remainder: Option<(Arc<PendingKeys>, usize)>,
    snapshot_tag: Option<SnapshotTag>,
    /// What deltas would have saved since the last block that was no checkpoint. A snapshot is sent
    /// once that exceeds its size, so a watch never costs more than twice its whole blocks.
    forgone_bytes: usize,
}

impl Watch {
    pub fn new(filter: WatchFilter, token: Option<Arc<Token>>) -> Self {
        Self { filter, token, remainder: None, snapshot_tag: None, forgone_bytes: 0 }
    }

    /// Returns the encoding of the next [`WatchPart`] of the block, and whether that is its last.
    pub fn encode_part(
        &mut self,
        view: &View,
        effects: &BlockEffects,
    ) -> Result<(Bytes, bool), Error> {
        let [parent, state] = effects.get_states();
        let mut viewer =
            Tokens::find_continued_viewer(self.token.as_deref(), effects, &view.state)?;
        if !parent.has_private_records() && !state.has_private_records() {
            viewer = Viewer::Anonymous;
        }
        if let Some((pending, position)) = self.remainder.take() {
            let (block, next) = effects.to_watch_part(&pending.keys, position, viewer);
            view.watch_backlog.renew_demand(state.get_height(), pending.keys.count_keys());
            self.remainder = next.map(|position| (pending, position));
            let is_last = next.is_none();
            return Ok((encode_value(&WatchPart::Records { block, is_last }).into(), is_last));
        }
        let encodings = match viewer {
            Viewer::Anonymous => view.watch_cache.get_encodings(state.get_height(), &self.filter),
            _ => Arc::default(),
        };
        let checkpoint = encodings.get_checkpoint(effects, &self.filter, viewer);
        if let Some(checkpoint) = checkpoint {
            if self.snapshot_tag == Some(checkpoint.base_tag) {
                self.snapshot_tag = Some(checkpoint.tag);
                return Ok((checkpoint.encoding.clone(), true));
            }
            // Only its description has changed, as in a failover.
            if self.snapshot_tag.is_some_and(|(sequence, _)| sequence == checkpoint.base_tag.0) {
                self.snapshot_tag = Some(checkpoint.base_tag);
                let part = WatchPart::Info(Box::new(checkpoint.info.clone()));
                return Ok((encode_value(&part).into(), false));
            }
            self.forgone_bytes += checkpoint.saved_bytes;
            if self.forgone_bytes >= checkpoint.snapshot_bytes {
                self.forgone_bytes = 0;
                if let Some(snapshot) = encodings.get_snapshot(checkpoint, effects, viewer) {
                    self.snapshot_tag = Some(checkpoint.base_tag);
                    return Ok((snapshot, false));
                }
            }
        }
        let part = encodings.get_first_part(
            (&view.watch_cache, &view.watch_backlog),
            effects,
            (&self.filter, viewer),
        )?;
        if !part.keeps_snapshot {
            self.snapshot_tag = None;
            self.forgone_bytes *= usize::from(checkpoint.is_some());
        }
        self.remainder = part.remainder.clone();
        Ok((part.encoding.clone(), part.remainder.is_none()))
    }
}
