//! Parallel steps whose results do not depend on the threads. Small inputs use no other thread.
//!
//! Worker threads have a low priority, and the caller never waits for one: it maps inputs itself,
//! and repeats those that a preempted worker has not finished. So a step takes at most the time of
//! one thread. At `SCHED_IDLE` the workers get half as much time: see `journal/where-the-time-goes.md`.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A thread claims this much input at a time. Less is processed faster than another thread wakes up.
const CHUNK_BYTES: usize = 64 * 1024;
/// A block of 40,000 modeled checkpoints takes about 0.5 s of processor time.
const MAX_WORKER_COUNT: usize = 7;

static MAX_CORE_COUNT: AtomicUsize = AtomicUsize::new(usize::MAX);
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let core_count = core_count.min(MAX_CORE_COUNT.load(Ordering::Relaxed));
    ThreadPoolBuilder::new()
        .num_threads((core_count - 1).clamp(1, MAX_WORKER_COUNT))
        .thread_name(|index| format!("execute-{index}"))
        .start_handler(|_| leasehold_os::mark_background())
        // The caller repeats the input, and so gets the same panic.
        .panic_handler(drop)
        .build()
        .expect("the process can start threads")
});

/// Limits the threads that execute one block. It has no effect after the first parallel step.
pub fn limit_execution_cores(core_count: NonZero<usize>) {
    MAX_CORE_COUNT.store(core_count.get(), Ordering::Relaxed);
}

/// A mapping that workers may have started.
pub struct PendingMap<T, U, F>(Arc<Job<T, U, F>>);

struct Job<T, U, F> {
    inputs: Vec<T>,
    map: F,
    chunk_length: usize,
    next_index: AtomicUsize,
    /// The caller has taken or repeated the inputs from this index on.
    end_index: AtomicUsize,
    outputs: Vec<Mutex<Option<U>>>,
}

impl<T, U, F: Fn(&T, &[T]) -> U> Job<T, U, F> {
    fn map_input(&self, index: usize) -> U {
        (self.map)(&self.inputs[index], &self.inputs[index + 1..])
    }

    fn map_unclaimed_chunks(&self) {
        loop {
            let start = self.next_index.fetch_add(self.chunk_length, Ordering::Relaxed);
            if start >= self.inputs.len() {
                return;
            }
            for index in start..self.inputs.len().min(start + self.chunk_length) {
                if index >= self.end_index.load(Ordering::Relaxed) {
                    return;
                }
                let output = self.map_input(index);
                if let Ok(mut slot) = self.outputs[index].try_lock() {
                    *slot = Some(output);
                }
            }
        }
    }
}

impl<T, U, F> PendingMap<T, U, F>
where
    T: Send + Sync + 'static,
    U: Send + 'static,
    F: Fn(&T, &[T]) -> U + Send + Sync + 'static,
{
    /// `inputs` take as long as `byte_count` bytes of plain transactions. `map` also gets the inputs
    /// after its own, for prefetching. It must be pure, because it can run twice for one input.
    pub fn start(inputs: Vec<T>, byte_count: usize, map: F) -> Self {
        let chunk_count = (byte_count / CHUNK_BYTES).min(inputs.len()).max(1);
        let job = Arc::new(Job {
            chunk_length: inputs.len().div_ceil(chunk_count),
            next_index: AtomicUsize::new(0),
            end_index: AtomicUsize::new(inputs.len()),
            outputs: inputs.iter().map(|_| Mutex::new(None)).collect(),
            inputs,
            map,
        });
        for _ in (1..chunk_count).take_while(|&index| index <= POOL.current_num_threads()) {
            // A starved pool must not keep the inputs of finished jobs alive.
            let job = Arc::downgrade(&job);
            POOL.spawn(move || job.upgrade().iter().for_each(|job| job.map_unclaimed_chunks()));
        }
        Self(job)
    }

    /// Returns the outputs in the order of the inputs.
    pub fn finish(self) -> Vec<U> {
        let job = self.0;
        job.map_unclaimed_chunks();
        let take_output = |(index, slot): (usize, &Mutex<Option<U>>)| {
            let output = slot.try_lock().ok().and_then(|mut slot| slot.take());
            output.unwrap_or_else(|| {
                job.end_index.store(index, Ordering::Relaxed);
                job.map_input(index)
            })
        };
        // In ascending order, the caller and a running worker would both map the rest of its chunk.
        let mut outputs: Vec<_> = job.outputs.iter().enumerate().rev().map(take_output).collect();
        outputs.reverse();
        outputs
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn finishes_in_order_while_a_worker_is_stalled() {
        let (stall_sender, stalls) = mpsc::channel();
        let (resume_sender, resume) = mpsc::channel::<()>();
        let (caller, resume) = (thread::current().id(), Mutex::new(resume));
        let has_timed_out = Arc::new(Mutex::new(false));
        let worker_has_timed_out = has_timed_out.clone();
        let map = move |input: &usize, later_inputs: &[usize]| {
            if thread::current().id() != caller && *input == 0 {
                stall_sender.send(()).unwrap();
                let result = resume.lock().unwrap().recv_timeout(Duration::from_secs(30));
                *worker_has_timed_out.lock().unwrap() =
                    result == Err(mpsc::RecvTimeoutError::Timeout);
            }
            (*input, later_inputs.len())
        };
        let pending = PendingMap::start((0..100).collect(), 10 * CHUNK_BYTES, map);
        stalls.recv().unwrap();
        assert!(pending.finish().into_iter().eq((0..100).map(|index| (index, 99 - index))));
        assert!(!*has_timed_out.lock().unwrap());
        drop(resume_sender);
    }

    #[test]
    fn resumed_worker_skips_the_inputs_that_the_caller_has_repeated() {
        let (input_sender, worker_inputs) = mpsc::channel();
        let (resume_sender, resume) = mpsc::channel::<()>();
        let (caller, resume) = (thread::current().id(), Mutex::new(resume));
        let map = move |input: &usize, _: &[usize]| {
            if thread::current().id() != caller {
                input_sender.send(*input).unwrap();
                _ = resume.lock().unwrap().recv();
            }
        };
        let pending = PendingMap::start((0..100).collect(), 2 * CHUNK_BYTES, map);
        assert_eq!(worker_inputs.recv(), Ok(0));
        assert_eq!(pending.finish().len(), 100);
        drop(resume_sender);
        // The channel closes when the worker drops the job.
        assert_eq!(worker_inputs.iter().count(), 0);
    }
}
