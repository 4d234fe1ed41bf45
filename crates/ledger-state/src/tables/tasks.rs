//! The work that blocks have deferred. `execute::cleanup` runs it.

use leasehold_protocol::Height;

use crate::store::{ByteMap, define_map_set, encode_tuple};

define_map_set! {
    struct Tasks {
        /// The set of `(task, due_height)` followed by the task's subject.
        tasks: ByteMap,
    }
}

/// In order of priority. The discriminant is stored.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Task {
    /// Ends the time in which a delegation can be resumed.
    Abandon,
    /// Copies an ended delegation's values back to the record map, and drops its keys and values.
    Archive,
    ForgetReceipt,
    ForgetOutcome,
    ForgetDelegation,
    /// Removes the used names that a retired prefix covers.
    ForgetUsedNames,
    /// Removes the history of an ended lineage's additions.
    ForgetAdditions,
    /// These two have their own quota: see `settlement`.
    Settle,
    ApplyCredits,
}

impl Task {
    pub(crate) const ALL: [Self; 9] = [
        Self::Abandon,
        Self::Archive,
        Self::ForgetReceipt,
        Self::ForgetOutcome,
        Self::ForgetDelegation,
        Self::ForgetUsedNames,
        Self::ForgetAdditions,
        Self::Settle,
        Self::ApplyCredits,
    ];
}

impl Tasks {
    pub fn schedule_task(&mut self, task: Task, due_height: Height, subject: &[u8]) {
        let mut key = encode_tuple(&[task as u64, due_height.0]);
        key.extend_from_slice(subject);
        self.tasks.insert(&key, &[]);
    }

    /// Returns the key of the oldest task of this kind if it is due at `height`.
    fn find_due_key(&self, task: Task, height: Height) -> Option<&[u8]> {
        let end = encode_tuple(&[task as u64, (height + 1).0]);
        let (key, _) = self.tasks.iterate_from(&encode_tuple(&[task as u64])).next()?;
        (key < &end[..]).then_some(key)
    }

    pub fn has_due_task(&self, task: Task, height: Height) -> bool {
        self.find_due_key(task, height).is_some()
    }

    /// Removes the oldest task of this kind if it is due at `height`, and returns its subject.
    pub fn take_due_task(&mut self, task: Task, height: Height) -> Option<Vec<u8>> {
        let mut key = self.find_due_key(task, height)?.to_vec();
        self.tasks.remove(&key);
        Some(key.split_off(size_of::<[u64; 2]>()))
    }

    pub fn postpone_all(&mut self, block_count: u64) {
        for (key, _) in std::mem::take(&mut self.tasks).iterate_from(&[]) {
            let mut key = key.to_vec();
            let [_, due_height, ..] = key.as_chunks_mut().0 else { unreachable!("a task is due") };
            *due_height = (u64::from_be_bytes(*due_height) + block_count).to_be_bytes();
            self.tasks.insert(&key, &[]);
        }
    }
}
