//! A client with its own sockets, TLS and timers.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use leasehold_client::{Error, Profile, Result};

use super::boundary::catch_panic;
use super::client::{Client, Transport};
use super::fork::FREED_CLIENT_COUNT;
use crate::arguments::Arguments;
use crate::value::Value;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Does a client's I/O. The tuple's order lets the client send its last output.
pub(super) struct Runtime(Option<(leasehold_client::Client, tokio::runtime::Runtime)>);

/// Counts in `FREED_CLIENT_COUNT` until it is dropped.
struct FreedClient(leasehold_client::Client, tokio::runtime::Runtime);

impl Drop for FreedClient {
    fn drop(&mut self) {
        FREED_CLIENT_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // The poisoned lock of a client that has panicked would panic again.
        let has_work = |client: &leasehold_client::Client| {
            catch_panic(|| client.has_cancelled_delegations()).unwrap_or(false)
        };
        if let Some((client, runtime)) = self.0.take_if(|(client, _)| has_work(client)) {
            FREED_CLIENT_COUNT.fetch_add(1, Ordering::Relaxed);
            let freed = FreedClient(client, runtime);
            let run = move || freed.1.block_on(freed.0.wait_for_cancelled_delegations());
            // Without a thread, the matches run until their time limit.
            let builder = std::thread::Builder::new().name("leasehold".to_owned());
            drop(run_without_signals(|| builder.spawn(run)));
        }
    }
}

/// Waits for up to `timeout_ms` until every freed client has abandoned the matches of its cancelled or
/// failed `delegate` calls, and returns whether all have ended. One takes about 20 s, and gives up after
/// 60 s. Call it before the process exits, or those matches keep their fees and locks.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_wait_for_freed_clients(timeout_ms: u32) -> bool {
    let (start_time, timeout) = (Instant::now(), Duration::from_millis(timeout_ms.into()));
    while FREED_CLIENT_COUNT.load(Ordering::Relaxed) > 0 {
        if start_time.elapsed() >= timeout {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}

/// Creates a client that does its I/O on one background thread. It takes ownership of `options`, a
/// map with the path of a `profile`. Instead, it may have a profile's `chain_id` and its `url` or
/// `voters`, optionally with `replicas`, `archives` and `relays`, and the path of its `ca` or that
/// file's text as `ca_pem`. `key`, `token` and `timeout_ms` are optional with both. Returns null
/// after an error.
#[unsafe(no_mangle)]
pub extern "C" fn leasehold_create_client(options: Option<Box<Value>>) -> Option<Box<Client>> {
    Client::create(options, |options| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("leasehold").enable_all();
        let runtime = run_without_signals(|| builder.build())
            .map_err(|error| Error::Configuration(format!("cannot start a thread: {error}")))?;
        let context = runtime.enter();
        let client = match options.take::<Option<String>>("profile")? {
            Some(path) => leasehold_client::Client::from_file(path)?,
            None => leasehold_client::Client::new(&read_profile(options)?)?,
        };
        drop(context);
        Ok((client.clone(), Transport::Native(Runtime(Some((client, runtime))))))
    })
}

/// The threads that `start_threads` creates inherit a mask with which they receive none of the
/// host's signals. A host may block a signal only later, to take it with `sigwait`.
#[cfg(unix)]
fn run_without_signals<T>(start_threads: impl FnOnce() -> T) -> T {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};

    struct SavedMask(libc::sigset_t);

    impl Drop for SavedMask {
        fn drop(&mut self) {
            // SAFETY: `pthread_sigmask` has initialized the set.
            unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, std::ptr::null_mut()) };
        }
    }

    // SAFETY: a set is plain data, and each pointer refers to one.
    let _saved_mask = unsafe {
        let (mut blocked, mut previous) = std::mem::zeroed();
        libc::sigfillset(&mut blocked);
        // A fault must still reach the host's crash reporter.
        for signal in [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP] {
            libc::sigdelset(&mut blocked, signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &blocked, &mut previous);
        SavedMask(previous)
    };
    start_threads()
}

#[cfg(not(unix))]
fn run_without_signals<T>(start_threads: impl FnOnce() -> T) -> T {
    start_threads()
}

fn read_profile(options: &mut Arguments) -> Result<Profile> {
    Ok(Profile {
        version: 1,
        chain_id: options.take("chain_id")?,
        key: None,
        ca: options.take::<Option<String>>("ca")?.map(Into::into),
        ca_pem: options.take("ca_pem")?,
        url: options.take("url")?,
        voters: options.take_or("voters", Vec::new())?,
        replicas: options.take_or("replicas", Vec::new())?,
        archives: options.take_or("archives", Vec::new())?,
        relays: options.take_or("relays", Vec::new())?,
        http: Vec::new(),
    })
}
