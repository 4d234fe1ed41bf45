//! Write a Leasehold program: rules that the executor runs for each input, and on a timer.
//!
//! Implement [`Program`], name the type in [`export_program!`], and build a `cdylib` for
//! `wasm32-unknown-unknown`. On any other target, `TestMatch` runs the same code in a unit test.
//!
//! Each call is one atomic transaction. Only the records outlive it: statics and the heap are
//! reset. `docs/guides/programs.md` has a tutorial, the limits and the ABI.

#[cfg(not(target_arch = "wasm32"))]
#[path = "native.rs"]
mod host;
#[cfg(target_arch = "wasm32")]
#[path = "wasm.rs"]
mod host;

use std::hash::Hasher;

#[cfg(not(target_arch = "wasm32"))]
pub use host::TestMatch;
#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub use host::{handle_call, handle_presence, handle_upgrade};

/// An error rejects the call, which then changes nothing. The caller receives its text.
pub type Result<T = ()> = std::result::Result<T, std::borrow::Cow<'static, str>>;

pub trait Program {
    /// Handles an input of the writer on `slot`. A player's token fixes the slot.
    fn handle_input(context: &mut Context, slot: u8, input: &[u8]) -> Result;

    /// Runs once per tick period, if the delegation has one.
    fn handle_tick(_context: &mut Context, _tick: Tick) -> Result {
        Ok(())
    }

    /// Runs once when this program replaces another in a match, before its first input or tick.
    /// Convert the records here. After an error or a panic, the match keeps the other program.
    fn handle_upgrade(_context: &mut Context) -> Result {
        Ok(())
    }

    /// Runs when `slot` gets a connected holder, before that one's inputs. It alternates with
    /// [`handle_disconnect`](Self::handle_disconnect), also after an error or a panic of either.
    fn handle_connect(_context: &mut Context, _slot: u8) -> Result {
        Ok(())
    }

    /// Runs when the holder of `slot` has left, or has been silent for a few seconds. A failover
    /// does not cause it. The holder may return, so let a tick decide a forfeit later.
    fn handle_disconnect(_context: &mut Context, _slot: u8) -> Result {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tick {
    /// The periods since the match began, from 1. No number is applied twice.
    pub number: u64,
    /// The periods since the last applied tick: more than 1 if ticks were missed or failed.
    pub elapsed_periods: u32,
    /// Rounded up or down, such that the values of consecutive ticks add up to the time.
    pub period_ms: u32,
}

/// The clients that get a message, if they are connected at that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipients {
    /// One bit per slot, for its holder.
    pub slots: u64,
    /// The holders of observers' tokens, and the owner's handles without a slot.
    pub has_observers: bool,
}

impl Recipients {
    pub const EVERYONE: Self = Self { slots: u64::MAX, has_observers: true };
    pub const ALL_SLOTS: Self = Self { slots: u64::MAX, has_observers: false };
    pub const OBSERVERS: Self = Self { slots: 0, has_observers: true };

    /// Panics on a slot above 63.
    pub fn from_slots(slots: &[u8]) -> Self {
        let get_bit = |&slot: &u8| 1u64.checked_shl(slot.into()).expect("a slot is below 64");
        Self {
            slots: slots.iter().map(get_bit).fold(0, |bits, bit| bits | bit),
            has_observers: false,
        }
    }
}

/// The delegation's records, and the effects of one call.
///
/// An index is a position in the delegation's keys: those of `delegate` in their order, then the
/// others sorted. It is fixed during a call. A method panics on an index that is out of range.
pub struct Context {
    host: host::Host,
    sequence: u64,
    random_seed: u64,
    draw_count: u64,
}

impl Context {
    #[inline]
    pub fn count_records(&self) -> usize {
        self.host.count_records()
    }

    /// Returns `None` if the record is absent.
    #[inline]
    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.host.get_value(index)
    }

    #[inline]
    pub fn get_value_mut(&mut self, index: usize) -> Option<&mut [u8]> {
        self.host.get_value_mut(index)
    }

    /// Yields one item per index.
    #[inline]
    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = Option<&mut [u8]>> {
        self.host.iterate_values_mut()
    }

    /// Replaces a value with one of any length.
    pub fn set_value(&mut self, index: usize, value: impl Into<Vec<u8>>) {
        self.host.replace_value(index, Some(value.into()));
    }

    pub fn delete_value(&mut self, index: usize) {
        self.host.replace_value(index, None);
    }

    pub fn get_key(&self, index: usize) -> String {
        self.host.get_key(index)
    }

    pub fn find_key(&self, key: &str) -> Option<usize> {
        self.host.find_key(key)
    }

    /// Writes `key`, which is under a prefix that the delegation owns, when the call ends. The
    /// record has an index from the next call on.
    pub fn create_record(&mut self, key: &str, value: &[u8]) {
        self.host.create_record(key, value);
    }

    /// Returns a record to the ledger when the call ends. Later records' indexes then decrease.
    pub fn release_key(&mut self, index: usize) {
        self.host.release_key(index);
    }

    /// Pays `amount` from the integer at offset 0 of record `source` to the ledger's record
    /// `target`, when the call ends. The call must also [`finish`](Self::finish).
    pub fn add_credit(&mut self, source: usize, target: &str, amount: u64) {
        self.host.add_credit(source, target, amount);
    }

    /// Makes this call the last. `result`, of at most 256 bytes, becomes the match's outcome.
    pub fn finish(&mut self, result: &[u8]) {
        self.host.finish(result);
    }

    /// Sets the value that the sender of the input receives. A tick's is discarded.
    pub fn reply(&mut self, value: &[u8]) {
        self.host.reply(value);
    }

    /// Sends `payload` after this call's update, unless the call fails. It is stored nowhere, and
    /// delivered at most once.
    pub fn send_message(&mut self, recipients: Recipients, payload: &[u8]) {
        self.host.send_message(recipients, payload);
    }

    /// Whether the last of [`Program::handle_connect`] and [`Program::handle_disconnect`] for
    /// `slot`, including this call, was the former.
    pub fn is_connected(&self, slot: u8) -> bool {
        self.host.get_connected_slots().unbounded_shr(slot.into()) & 1 == 1
    }

    /// Writes a line to the executor's log, which is rate limited.
    pub fn log(&self, message: &str) {
        self.host.log(message);
    }

    /// Returns the sequence that this call takes if it succeeds.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns a number that reveals no other draw. Each call has a new seed, which only the executor
    /// knows, unless the delegation has a public `random_seed`.
    pub fn draw_random(&mut self) -> u64 {
        // The sequence in the key keeps one search for a seed from covering all calls of a match.
        #[expect(deprecated, reason = "its replacement has no key, and no fixed algorithm")]
        let mut hasher = std::hash::SipHasher::new_with_keys(self.random_seed, self.sequence);
        hasher.write(&self.draw_count.to_le_bytes());
        self.draw_count += 1;
        hasher.finish()
    }

    /// Returns the fuel that this call has left, so that a search can stop before it traps.
    pub fn get_remaining_fuel(&self) -> u32 {
        self.host.get_remaining_fuel()
    }
}

/// Exports a [`Program`] from the WebAssembly module.
#[macro_export]
macro_rules! export_program {
    ($program:ty) => {
        #[cfg(target_arch = "wasm32")]
        #[allow(unsafe_code)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn leasehold_call_v1(frame: *mut u8) {
            // SAFETY: The executor passes a frame of ABI version 1.
            unsafe { $crate::handle_call::<$program>(frame) }
        }

        #[cfg(target_arch = "wasm32")]
        #[allow(unsafe_code)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn leasehold_upgrade_v1(frame: *mut u8) {
            // SAFETY: As above.
            unsafe { $crate::handle_upgrade::<$program>(frame) }
        }

        #[cfg(target_arch = "wasm32")]
        #[allow(unsafe_code)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn leasehold_presence_v1(frame: *mut u8) {
            // SAFETY: As above.
            unsafe { $crate::handle_presence::<$program>(frame) }
        }

        // Keeps a native build from reporting the program as dead code.
        #[cfg(not(target_arch = "wasm32"))]
        const _: fn(&mut $crate::Context, u8, &[u8]) -> $crate::Result =
            <$program as $crate::Program>::handle_input;
    };
}
