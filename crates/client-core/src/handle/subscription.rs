//! Passes updates to a subscriber, and follows how far they have advanced its state.

use leasehold_protocol::wire::{Subscription, decode_messages, get_update_cost};
use leasehold_protocol::{UpdateCause, UpdateEntry};

use super::{Handle, Startup};
use crate::context::Context;
use crate::environment::Environment;
use crate::{Event, Update};

impl Handle {
    pub(super) fn get_subscription(&self) -> Option<Subscription> {
        let interval_ms = self.options.update_interval.as_millis();
        self.options.is_subscribed.then(|| Subscription {
            position: self.outcomes.subscriber,
            update_interval_ms: interval_ms.try_into().unwrap_or(u16::MAX),
        })
    }

    pub(super) fn is_own_update(&self, update: &UpdateEntry<'_>) -> bool {
        self.slot.get_index().is_some_and(|slot| update.cause == UpdateCause::Slot(slot))
    }

    pub(super) fn handle_update(&mut self, context: &mut Context, update: &UpdateEntry<'_>) {
        let Some(channel) = self.phase.get_open_channel() else { return };
        channel.consume_update(context, get_update_cost(update.delta));
        // The next `Opened` replaces the application's state.
        if self.outcomes.get_awaited_checkpoint().is_some() {
            return;
        }
        match self.is_own_update(update) {
            true => self.outcomes.observe_own_update(update.sequence),
            false => self.outcomes.observe_sequence(update.sequence),
        }
        self.report_update(&mut context.environment, update);
    }

    /// `encodings` follow the position that the `Open` had. A rollback may have changed that since.
    pub(super) fn report_missed_updates(
        &mut self,
        environment: &mut Environment,
        encodings: &[u8],
    ) {
        if self.outcomes.subscriber == self.opening_position {
            for update in decode_messages(encodings).map_while(Result::ok) {
                self.report_update(environment, &update);
            }
        }
    }

    pub(super) fn report_update(&mut self, environment: &mut Environment, entry: &UpdateEntry<'_>) {
        let Startup::Complete(keys) = &self.startup else { return };
        let update = Update::from_entry(entry, keys.get_original_keys());
        self.outcomes.subscriber.iter_mut().for_each(|position| position.advance_past(entry));
        self.outcomes.emit_event(environment, Event::Update(update));
    }
}
