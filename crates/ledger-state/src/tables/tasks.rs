//! The work that blocks have deferred. `execute::cleanup` runs it.

use leasehold_protocol::Height;

use crate::State;
use crate::store::{
    ByteMap, STORED_TASK_KINDS, StoredTable, define_map_set, encode_tuple, postpone_task_key,
};

define_map_set! {
    struct Tasks {
        /// The set of `(task, due_height)` followed by the task's subject. The tasks that wait for a
        /// day have the same keys in `StoredTable::Tasks`.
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

    pub(crate) fn is_stored(self) -> bool {
        STORED_TASK_KINDS.contains(&(self as u64))
    }
}

const _: () = assert!(
    Task::ForgetOutcome as u64 == STORED_TASK_KINDS[0]
        && Task::ForgetDelegation as u64 == STORED_TASK_KINDS[1]
);

fn encode_task(task: Task, due_height: Height, subject: &[u8]) -> Vec<u8> {
    [&encode_tuple(&[task as u64, due_height.0]), subject].concat()
}

impl State {
    pub(crate) fn schedule_stored_task(&mut self, task: Task, due_height: Height, subject: &[u8]) {
        let key = encode_task(task, due_height, subject);
        self.maps.records.get_tables_mut().set_entry(StoredTable::Tasks, &key, Some(&[]), |_| {});
    }

    /// Removes up to `max_count` of the oldest due tasks of a stored kind, and returns their subjects.
    pub(crate) fn take_stored_tasks(&mut self, task: Task, max_count: usize) -> Vec<Vec<u8>> {
        let tables = self.maps.records.get_tables_mut();
        let keys = tables.take_due_tasks(task as u64, self.header.height, max_count);
        keys.iter().map(|key| key[size_of::<[u64; 2]>()..].to_vec()).collect()
    }
}

impl Tasks {
    pub fn schedule_task(&mut self, task: Task, due_height: Height, subject: &[u8]) {
        debug_assert!(!task.is_stored());
        self.tasks.insert(&encode_task(task, due_height, subject), &[]);
    }

    /// Returns the key of the oldest task of this kind if it is due at `height`.
    fn find_due_key(&self, task: Task, height: Height) -> Option<&[u8]> {
        let end = encode_tuple(&[task as u64, (height + 1).0]);
        let (key, _) = self.tasks.iterate_from(&encode_tuple(&[task as u64])).next()?;
        (key < &end[..]).then_some(key)
    }

    pub fn has_task(&self, task: Task) -> bool {
        let start = encode_tuple(&[task as u64]);
        self.tasks.iterate_from(&start).next().is_some_and(|(key, _)| key.starts_with(&start))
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
            self.tasks.insert(&postpone_task_key(key, block_count), &[]);
        }
    }
}
