//! The model of one delegation and its successors, which continue one sequence.

use smallvec::SmallVec;

use crate::audience::{Audience, compute_digest};
use crate::program::States;
use crate::transactions::{Notice, TickObserver, TransactionLog};
use crate::violation::CheckFailure;
use crate::{Grant, Lock, Nanos, RecordId, Tick, TickSource, Transactions, Values, ViolationKind};

#[derive(Clone, Copy, Debug)]
pub(crate) struct End {
    pub height: u64,
    pub sequence: u64,
    /// Below this height, the records may keep their lock while they await a reassignment.
    pub reserved_until: u64,
    /// The client had seen this height by then, so the delegation had ended.
    pub observed_at: Nanos,
    /// The transactions above `sequence` keep their sequences, and commit in the successor.
    pub is_recovered: bool,
}

/// One delegation.
#[derive(Clone, Copy, Debug)]
struct Span {
    number: u64,
    start_height: u64,
    end: Option<End>,
    /// The latest scheduled time of a transaction that this delegation acknowledged.
    latest_acknowledged: Nanos,
    /// The highest sequence that this delegation acknowledged.
    acknowledged_sequence: u64,
}

impl Span {
    fn new(number: u64, start_height: u64) -> Self {
        Self { number, start_height, end: None, latest_acknowledged: 0, acknowledged_sequence: 0 }
    }

    fn has_lost(&self, sequence: u64) -> bool {
        self.end.is_some_and(|end| !end.is_recovered && end.sequence < sequence)
    }

    fn check_acks(&self) -> Result<(), (ViolationKind, String)> {
        match self.end {
            Some(end) if self.latest_acknowledged > end.observed_at => Err((
                ViolationKind::AckAfterEnd,
                format!(
                    "delegation {} acknowledged a transaction from {} ns, after its {end:?}",
                    self.number, self.latest_acknowledged
                ),
            )),
            _ => Ok(()),
        }
    }
}

/// A sequence that a read or a notice showed to be committed.
struct Checkpoint {
    sequence: u64,
    observed_at: Nanos,
    /// Computed on demand from an earlier checkpoint that has some.
    states: States,
    /// `states` came from a read, so they cannot be computed again.
    is_adopted: bool,
}

pub(crate) struct Lineage {
    pub log: TransactionLog,
    pub records: Box<[RecordId]>,
    spans: SmallVec<[Span; 1]>,
    /// Ascending, and never empty.
    checkpoints: Vec<Checkpoint>,
    pub is_closed: bool,
    pub audience: Option<Box<Audience>>,
}

impl Lineage {
    /// `states` are those at sequence 0, and are empty if the history does not determine them.
    pub fn new(grant: &Grant, source: TickSource, states: States) -> Self {
        Self {
            log: TransactionLog::new(source),
            records: grant.records.as_slice().into(),
            spans: [Span::new(grant.delegation, grant.height)].into(),
            checkpoints: vec![Checkpoint {
                sequence: 0,
                observed_at: 0,
                states,
                is_adopted: false,
            }],
            is_closed: false,
            audience: None,
        }
    }

    /// Returns the end of the latest delegation.
    pub fn get_end(&self) -> Option<End> {
        self.spans.last()?.end
    }

    pub fn start_successor(&mut self, number: u64, height: u64) -> Result<(), String> {
        let previous_end = self.get_end();
        self.spans.push(Span::new(number, height));
        match previous_end {
            Some(end) if end.height <= height => Ok(()),
            _ => Err(format!(
                "delegation {number} started at height {height}, but its predecessor's end is \
                 {previous_end:?}"
            )),
        }
    }

    pub fn end_delegation(
        &mut self,
        number: u64,
        end: End,
        at: Nanos,
    ) -> Result<(), (ViolationKind, String)> {
        let Some(span) = self.spans.last_mut().filter(|span| span.number == number) else {
            let message = format!("delegation {number} ended, but is not the latest of its name");
            return Err((ViolationKind::WrongOutcome, message));
        };
        span.end = Some(end);
        let result = span.check_acks();
        let observed = self.checkpoints.last().map_or(0, |checkpoint| checkpoint.sequence);
        if !end.is_recovered {
            self.log.discard_sequences_above(end.sequence);
        }
        self.observe_checkpoint(end.sequence, at);
        if observed > end.sequence {
            let message = format!("delegation {number} committed {observed}, but has {end:?}");
            return Err((ViolationKind::LostCommit, message));
        }
        result?;
        self.spans.len().checked_sub(2).map_or(Ok(()), |index| self.check_recovery(index))
    }

    /// If the span at `index` was recovered, its successor must end with all that it acknowledged.
    fn check_recovery(&self, index: usize) -> Result<(), (ViolationKind, String)> {
        let Span { number, acknowledged_sequence, end, .. } = self.spans[index];
        let is_recovered = end.is_some_and(|end| end.is_recovered);
        match self.spans.get(index + 1).and_then(|successor| successor.end) {
            Some(end) if is_recovered && end.sequence < acknowledged_sequence => Err((
                ViolationKind::LostCommit,
                format!(
                    "delegation {number} acknowledged sequence {acknowledged_sequence}, but its \
                     recovery has {end:?}"
                ),
            )),
            _ => Ok(()),
        }
    }

    pub fn handle_ack(
        &mut self,
        transactions: &Transactions,
        (delegation, first_sequence): (u64, Option<u64>),
        at: Nanos,
        observer: TickObserver,
    ) -> Result<(), (ViolationKind, String)> {
        let Some(index) = self.spans.iter().rposition(|span| span.number == delegation) else {
            let message = format!("unknown delegation {delegation} applied {transactions:?}");
            return Err((ViolationKind::WrongOutcome, message));
        };
        let kept_sequence = self.spans[index]
            .end
            .filter(|end| !end.is_recovered)
            .map_or(u64::MAX, |end| end.sequence);
        let notice = Notice::Applied { first_sequence, kept_sequence };
        let scheduled_at = self.handle_notice(transactions, notice, at, observer)?;
        let span = &mut self.spans[index];
        span.latest_acknowledged = span.latest_acknowledged.max(scheduled_at);
        let count = transactions.numbers.end - transactions.numbers.start;
        let last_sequence = first_sequence.map_or(0, |first| (first + count).saturating_sub(1));
        span.acknowledged_sequence = span.acknowledged_sequence.max(last_sequence);
        span.check_acks()?;
        self.check_recovery(index)
    }

    /// Returns the latest scheduled time among the transactions.
    pub fn handle_notice(
        &mut self,
        transactions: &Transactions,
        notice: Notice,
        at: Nanos,
        observer: TickObserver,
    ) -> Result<Nanos, (ViolationKind, String)> {
        if let Notice::Committed { sequence } | Notice::RolledBack { sequence } = notice {
            self.observe_checkpoint(sequence, at);
        }
        if matches!(notice, Notice::RolledBack { .. } | Notice::Rejected) {
            // A state that was computed before this notice may hold the dropped transactions.
            let computed = self.checkpoints.iter_mut().skip(1).filter(|it| !it.is_adopted);
            computed.for_each(|checkpoint| checkpoint.states.clear());
        }
        let Transactions { writer, numbers, .. } = transactions;
        self.log.handle_notice((*writer).into(), numbers.clone(), notice, at, observer).map_err(
            |problem| {
                (ViolationKind::WrongOutcome, format!("{notice:?} for {transactions:?}: {problem}"))
            },
        )
    }

    /// Checks that every transaction has an outcome, and that the ledger has the committed ones.
    pub fn close(&mut self, observer: TickObserver) -> Result<(), String> {
        self.is_closed = true;
        self.log.abandon(observer);
        let TransactionLog { committed_count, unresolved_count, .. } = self.log;
        match self.get_end() {
            _ if unresolved_count > 0 => {
                Err(format!("{unresolved_count} transactions have no outcome"))
            }
            // A program's ticks take sequences too.
            Some(end) if end.sequence > committed_count && self.log.has_program() => Ok(()),
            Some(end) if end.sequence != committed_count => {
                Err(format!("{committed_count} transactions committed, but the ledger has {end:?}"))
            }
            _ => Ok(()),
        }
    }

    pub fn observe_checkpoint(&mut self, sequence: u64, at: Nanos) {
        match self.find_checkpoint(sequence) {
            Ok(index) => {
                let observed_at = &mut self.checkpoints[index].observed_at;
                *observed_at = at.min(*observed_at);
            }
            Err(0) => {}
            Err(index) => self.checkpoints.insert(
                index,
                Checkpoint { sequence, observed_at: at, states: States::new(), is_adopted: false },
            ),
        }
    }

    fn find_checkpoint(&self, sequence: u64) -> Result<usize, usize> {
        self.checkpoints.binary_search_by_key(&sequence, |checkpoint| checkpoint.sequence)
    }

    /// Returns the sequence of the values that a read with `lock` must show at `height`.
    pub fn resolve_lock(&self, height: u64, lock: Option<Lock>) -> Result<u64, CheckFailure> {
        let index = self.spans.iter().rposition(|span| span.start_height <= height).unwrap_or(0);
        let span = &self.spans[index];
        let previous_end = index.checked_sub(1).and_then(|previous| self.spans[previous].end);
        let sequences =
            previous_end.map_or(0, |end| end.sequence)..=span.end.map_or(u64::MAX, |e| e.sequence);
        match (span.end.filter(|end| end.height <= height), lock) {
            (Some(end), None) => Ok(end.sequence),
            (Some(end), Some(lock))
                if height < end.reserved_until && lock == (span.number, end.sequence) =>
            {
                Ok(end.sequence)
            }
            (None, Some((number, sequence)))
                if number == span.number && sequences.contains(&sequence) =>
            {
                Ok(sequence)
            }
            _ => Err(CheckFailure::Mismatch(format!(
                "the lock is {lock:?}, but the model has {span:?}"
            ))),
        }
    }

    /// P3: no newer checkpoint may have been observed before the read began.
    pub fn check_freshness(&self, sequence: u64, started_at: Nanos) -> Result<(), CheckFailure> {
        let is_newer = |checkpoint: &&Checkpoint| {
            checkpoint.sequence > sequence && checkpoint.observed_at < started_at
        };
        self.checkpoints.iter().rfind(is_newer).map_or(Ok(()), |newer| {
            let message = format!(
                "the sequence is {sequence}, but {} was observed at {} ns",
                newer.sequence, newer.observed_at
            );
            Err(CheckFailure::Definite(ViolationKind::StaleRead, message))
        })
    }

    /// Returns the possible values after `sequence` transactions. They are cached if that sequence
    /// is an observed checkpoint that can be the base of later ones, and are put into `uncached`
    /// otherwise.
    pub fn compute_states<'a>(
        &'a mut self,
        sequence: u64,
        tick: &mut Tick,
        uncached: &'a mut States,
    ) -> Result<&'a mut States, CheckFailure> {
        let oldest = self.checkpoints[0].sequence;
        if sequence < oldest {
            return Err(CheckFailure::Mismatch(format!("sequence {sequence} precedes {oldest}")));
        }
        let is_base = |c: &Checkpoint| c.sequence <= sequence && !c.states.is_empty();
        let base_index =
            self.checkpoints.iter().rposition(is_base).ok_or(CheckFailure::TooManyStates)?;
        let base = &self.checkpoints[base_index];
        if base.sequence == sequence {
            return Ok(&mut self.checkpoints[base_index].states);
        }
        let mut states = base.states.clone();
        let is_base = self.log.apply_range(base.sequence, sequence, &mut states, tick)?;
        let target = match self.find_checkpoint(sequence) {
            Ok(index) if is_base => &mut self.checkpoints[index].states,
            _ => uncached,
        };
        *target = states;
        Ok(target)
    }

    /// Passes if `compare` accepts a possible state at `sequence`, and rules out the others.
    pub fn check_state(
        &mut self,
        sequence: u64,
        tick: &mut Tick,
        compare: impl Fn(&Values) -> Result<(), CheckFailure>,
    ) -> Result<(), CheckFailure> {
        let mut uncached = States::new();
        let states = self.compute_states(sequence, tick, &mut uncached)?;
        if states.len() == 1 || states.iter().all(|state| compare(state).is_err()) {
            return compare(&states[0]);
        }
        states.retain(|state| compare(state).is_ok());
        Ok(())
    }

    /// Makes `state`, which a read showed at `sequence`, the base of the later states, unless an
    /// input may lie on either side of it.
    pub fn adopt_state(&mut self, sequence: u64, state: Values, at: Nanos) {
        if self.log.is_prefix_known(sequence) {
            self.observe_checkpoint(sequence, at);
            if let Ok(index) = self.find_checkpoint(sequence) {
                let checkpoint = &mut self.checkpoints[index];
                (checkpoint.states, checkpoint.is_adopted) = ([state].into(), true);
            }
        }
    }

    /// Whether the state is unknown from some sequence up to the last observed checkpoint.
    pub fn has_unknown_state(&mut self, tick: &mut Tick) -> bool {
        let sequence = self.checkpoints.last().map_or(0, |checkpoint| checkpoint.sequence);
        matches!(
            self.compute_states(sequence, tick, &mut States::new()),
            Err(CheckFailure::TooManyStates)
        )
    }

    /// Returns the latest sequence that was seen to be committed before `time`.
    pub fn find_committed_sequence(&self, time: Nanos) -> Option<u64> {
        let is_earlier = |checkpoint: &&Checkpoint| checkpoint.observed_at < time;
        self.checkpoints.iter().rfind(is_earlier).map(|checkpoint| checkpoint.sequence)
    }

    pub fn is_rolled_back(&self, delegation: u64, sequence: u64) -> bool {
        self.spans.iter().any(|span| span.number == delegation && span.has_lost(sequence))
    }

    /// Returns the delegations whose subscribers may have seen the committed state at `sequence`.
    pub fn list_delegations_with(&self, sequence: u64) -> impl Iterator<Item = u64> {
        let first_sequences = self.spans.iter().filter_map(|span| Some(span.end?.sequence));
        (self.spans.iter().zip([0].into_iter().chain(first_sequences)))
            .filter(move |&(span, first)| first <= sequence && !span.has_lost(sequence))
            .map(|(span, _)| span.number)
    }

    /// Returns a first sequence, which is at most `from` if that state is retained, and the digest
    /// of each state from there to `through`. A digest is `None` unless there is one such state.
    pub fn compute_digests(
        &self,
        from: u64,
        through: u64,
        tick: &mut Tick,
    ) -> (u64, Vec<Option<u64>>) {
        let known = || self.checkpoints.iter().filter(|checkpoint| !checkpoint.states.is_empty());
        let start = known().rfind(|checkpoint| checkpoint.sequence <= from).or(known().next());
        let Some(start) = start else { return (0, Vec::new()) };
        let (mut base, mut base_states) = (start.sequence, start.states.clone());
        let digests = (start.sequence..=through).map(|sequence| {
            let mut states = base_states.clone();
            let is_base = self.log.apply_range(base, sequence, &mut states, tick).ok()?;
            let [state] = &states[..] else { return None };
            let digest = compute_digest((0..state.count()).map(|index| state.get(index)));
            if is_base {
                (base, base_states) = (sequence, states);
            }
            Some(digest)
        });
        (start.sequence, digests.collect())
    }

    /// Forgets the checkpoints that no read which began at or after `watermark` may return.
    pub fn prune_history(&mut self, watermark: Nanos, tick: &mut Tick) {
        let Some(index @ 1..) = self.checkpoints.iter().rposition(|c| c.observed_at < watermark)
        else {
            return;
        };
        let sequence = self.checkpoints[index].sequence;
        if self.compute_states(sequence, tick, &mut States::new()).is_ok()
            && !self.checkpoints[index].states.is_empty()
        {
            self.checkpoints.drain(..index);
            self.log.prune_through(sequence);
        }
    }
}
