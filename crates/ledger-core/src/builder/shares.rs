//! Divides a block between the classes: guaranteed shares with deficits, then the surplus.

use std::cmp::Reverse;
use std::time::Duration;

use leasehold_protocol::Time;
use leasehold_protocol::limits::BLOCK_TIME;

use super::write_credits::Purpose;
use super::{Allowance, Builder, OPEN_DURATION, OpenBlock};
use crate::Class;

impl Builder {
    /// Renewals count toward the periodic share, and so do the periodic checkpoints that fill up
    /// urgent credits. A quarter of it remains in any case, or checkpoints could starve.
    pub(super) fn add_guaranteed_shares(&mut self, renewal_writes: u32) {
        let max_writes = self.parameters.budget.get_max_transaction_writes();
        for class in Class::ALL {
            let mut share = self.get_guaranteed_writes(class);
            if class == Class::Periodic {
                share -=
                    (renewal_writes + self.credits.count_urgent_remainders()).min(share * 3 / 4);
            }
            self.deficits[class] = self.deficits[class].min(max_writes) + share;
        }
    }

    /// The class that has waited the most blocks goes first, so its large item finds room.
    pub(super) fn serve_guaranteed_shares(&mut self, now: Time, block: &mut OpenBlock) {
        let mut classes = Class::ALL;
        classes.sort_by_key(|class| {
            Reverse(
                self.deficits[*class].div_ceil(self.get_guaranteed_writes(*class).max(1)).max(1),
            )
        });
        for class in classes {
            let write_count = self.deficits[class].min(block.get_free_writes());
            let allowance = Allowance { write_count, may_skip: false };
            self.deficits[class] -= self.serve_class(now, block, class, allowance);
        }
    }

    pub(super) fn serve_surplus(&mut self, now: Time, block: &mut OpenBlock) {
        for class in Class::ALL {
            self.serve_class(now, block, class, block.allow_free_writes());
        }
    }

    /// Keeps the credits from taking the writes that a class within its share is expected to need
    /// before the seal. It leaves out the arrivals of the last half of `OPEN_DURATION`, so it is
    /// almost always used, and wastes nothing. Those arrivals may wait one block.
    pub(super) fn reserve_expected_arrivals(
        &mut self,
        block: &mut OpenBlock,
        open_duration: Duration,
    ) {
        let duration = open_duration.max(OPEN_DURATION) - OPEN_DURATION / 2;
        for (class, _) in self.queues.iter().filter(|(_, queue)| queue.get_write_count() == 0) {
            let expected = self.average_writes[*class] * duration.div_duration_f64(BLOCK_TIME);
            let write_count = (expected as u32).min(self.deficits[*class]);
            block.reserved_writes += write_count.min(block.get_free_writes());
        }
    }

    /// A class without a backlog does not save its share for later blocks.
    pub(super) fn trim_deficits(&mut self, now: Time) {
        if !self.credits.has_demand(now, Purpose::Urgent) {
            self.deficits[Class::Urgent] = 0;
        }
        if !self.credits.has_demand(now, Purpose::Periodic)
            && self.commits.count_unadmitted_writes() == 0
        {
            self.deficits[Class::Periodic] = 0;
        }
    }

    /// Returns the writes that the class used or was granted.
    fn serve_class(
        &mut self,
        now: Time,
        block: &mut OpenBlock,
        class: Class,
        allowance: Allowance,
    ) -> u32 {
        match class {
            Class::Lease => 0,
            Class::Urgent => self.grant_credits(now, block, Purpose::Urgent, allowance),
            Class::Periodic => {
                let bundler = block.pending.get_bundler();
                let used = if block.grants_credits && block.takes_early_commits {
                    // Executing them now would delay the credits, and then the followers again.
                    let write_count = self.commits.admit_commits(bundler, allowance);
                    block.reserved_writes += write_count;
                    write_count
                } else {
                    let commits = self.commits.take_commits(bundler, allowance, |_| true);
                    // A commit that fails can move the end of a bundle, and so add a write.
                    block.apply_commits(&commits).min(allowance.write_count)
                };
                if self.commits.count_unadmitted_writes() > 0 && !allowance.may_skip {
                    return used;
                }
                let rest = Allowance { write_count: allowance.write_count - used, ..allowance };
                used + self.grant_credits(now, block, Purpose::Periodic, rest)
            }
            _ => self.serve_queue(block, class, allowance),
        }
    }

    fn grant_credits(
        &mut self,
        now: Time,
        block: &mut OpenBlock,
        purpose: Purpose,
        mut allowance: Allowance,
    ) -> u32 {
        if !block.grants_credits {
            return 0;
        }
        if purpose == Purpose::Periodic && allowance.may_skip {
            allowance.write_count = allowance.write_count.min(block.executable_writes);
        }
        let write_count = self.credits.grant_demand(now, purpose, allowance);
        block.executable_writes = block.executable_writes.saturating_sub(write_count);
        block.reserved_writes += write_count;
        write_count
    }

    fn serve_queue(&mut self, block: &mut OpenBlock, class: Class, allowance: Allowance) -> u32 {
        let Some(queue) = self.queues.get_mut(&class) else { return 0 };
        let mut rest = allowance;
        while let Some(queued) =
            queue.pop_item(rest, |it| self.meter.admits_flow((class, it.principal), &it.item))
        {
            let remaining_writes = block.pending.get_remaining_writes();
            let flow = (class, queued.principal);
            let Some(result) = self.meter.apply_transaction(flow, &mut block.pending, &queued.item)
            else {
                queue.restore_item(queued);
                continue;
            };
            if result.is_err() {
                queue.record_failure(queued.principal, queued.write_count);
            }
            rest.write_count -= remaining_writes - block.pending.get_remaining_writes();
            block.outcomes.push((queued.item.signed.id, result));
        }
        let used = allowance.write_count - rest.write_count;
        block.queued_writes[class] += used;
        used
    }
}
