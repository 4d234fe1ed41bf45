//! The guest's side of ABI version 1.

#![allow(unsafe_code)]

use std::slice;

use crate::{Context, Program, Recipients, Result, Tick};

const ABSENT: usize = usize::MAX;
const TIMER_SLOT: u32 = u32::MAX;
const MAX_KEY_BYTES: usize = 256;

// The executor checks every range that it is passed. Only `get_key` writes to memory.
#[link(wasm_import_module = "leasehold_v1")]
unsafe extern "C" {
    fn get_key(index: usize, buffer: *mut u8) -> usize;
    safe fn find_key(key: *const u8, length: usize) -> usize;
    safe fn create_record(key: *const u8, key_length: usize, value: *const u8, length: usize);
    safe fn release_key(index: usize);
    safe fn add_credit(source: usize, target: *const u8, length: usize, amount: u64);
    safe fn finish(result: *const u8, length: usize);
    safe fn reply(value: *const u8, length: usize);
    safe fn reject(message: *const u8, length: usize);
    safe fn panic(message: *const u8, length: usize);
    safe fn get_remaining_fuel() -> u32;
    safe fn get_connected_slots() -> u64;
    safe fn send_message(slots: u64, has_observers: u32, payload: *const u8, length: usize);
    #[link_name = "log_message"]
    safe fn log(message: *const u8, length: usize);
}

#[repr(C)]
struct Frame {
    sequence: u64,
    random_seed: u64,
    tick: u64,
    elapsed_periods: u32,
    period_ms: u32,
    slot: u32,
    record_count: usize,
    input: Span,
}

/// Unless it is absent, it is valid until the call ends, and overlaps no other.
#[repr(C)]
struct Span {
    pointer: *mut u8,
    length: usize,
}

impl Span {
    #[inline]
    fn get_bytes(&self) -> Option<&[u8]> {
        // SAFETY: The type's invariant.
        (self.length != ABSENT).then(|| unsafe { slice::from_raw_parts(self.pointer, self.length) })
    }

    #[inline]
    fn get_bytes_mut(&mut self) -> Option<&mut [u8]> {
        let Self { pointer, length } = *self;
        // SAFETY: The type's invariant, and `self` is borrowed exclusively.
        (length != ABSENT).then(|| unsafe { slice::from_raw_parts_mut(pointer, length) })
    }
}

/// # Safety
///
/// `frame` must be the argument of `leasehold_call_v1`.
#[inline]
pub unsafe fn handle_call<P: Program>(frame: *mut u8) {
    let handle = |context: &mut Context, frame: &Frame| {
        let &Frame { tick: number, elapsed_periods, period_ms, .. } = frame;
        match frame.slot {
            TIMER_SLOT => P::handle_tick(context, Tick { number, elapsed_periods, period_ms }),
            slot => P::handle_input(context, slot as u8, frame.input.get_bytes().unwrap_or(&[])),
        }
    };
    // SAFETY: The caller's obligation.
    unsafe { run_handler(frame, handle) }
}

/// # Safety
///
/// `frame` must be the argument of `leasehold_upgrade_v1`.
pub unsafe fn handle_upgrade<P: Program>(frame: *mut u8) {
    // SAFETY: The caller's obligation.
    unsafe { run_handler(frame, |context, _| P::handle_upgrade(context)) }
}

/// # Safety
///
/// `frame` must be the argument of `leasehold_presence_v1`.
pub unsafe fn handle_presence<P: Program>(frame: *mut u8) {
    let handle = |context: &mut Context, frame: &Frame| match frame.input.get_bytes() {
        Some([1]) => P::handle_connect(context, frame.slot as u8),
        _ => P::handle_disconnect(context, frame.slot as u8),
    };
    // SAFETY: The caller's obligation.
    unsafe { run_handler(frame, handle) }
}

#[inline]
unsafe fn run_handler(frame: *mut u8, handle: impl FnOnce(&mut Context, &Frame) -> Result) {
    std::panic::set_hook(Box::new(|info| {
        let message = info.to_string();
        panic(message.as_ptr(), message.len());
    }));
    let header = frame.cast::<Frame>();
    // SAFETY: The frame starts with its header, and the record table follows that.
    let (frame, records) = unsafe {
        (&*header, slice::from_raw_parts_mut(header.add(1).cast(), (*header).record_count))
    };
    let &Frame { sequence, random_seed, .. } = frame;
    let mut context = Context { host: Host { records }, sequence, random_seed, draw_count: 0 };
    if let Err(message) = handle(&mut context, frame) {
        reject(message.as_ptr(), message.len());
    }
}

pub(crate) struct Host {
    records: &'static mut [Span],
}

impl Host {
    #[inline]
    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.records[index].get_bytes()
    }

    #[inline]
    pub fn get_value_mut(&mut self, index: usize) -> Option<&mut [u8]> {
        self.records[index].get_bytes_mut()
    }

    #[inline]
    pub fn iterate_values_mut(&mut self) -> impl Iterator<Item = Option<&mut [u8]>> {
        self.records.iter_mut().map(Span::get_bytes_mut)
    }

    pub fn replace_value(&mut self, index: usize, value: Option<Vec<u8>>) {
        // The executor reads the value after the call, and then resets the heap.
        self.records[index] = match value.map(Vec::leak) {
            Some(value) => Span { pointer: value.as_mut_ptr(), length: value.len() },
            None => Span { pointer: std::ptr::null_mut(), length: ABSENT },
        };
    }

    pub fn get_key(&self, index: usize) -> String {
        let mut buffer = [0; MAX_KEY_BYTES];
        // SAFETY: No key is longer than the buffer.
        let length = unsafe { get_key(index, buffer.as_mut_ptr()) };
        String::from_utf8_lossy(&buffer[..length]).into_owned()
    }

    pub fn find_key(&self, key: &str) -> Option<usize> {
        Some(find_key(key.as_ptr(), key.len())).filter(|&index| index != ABSENT)
    }

    pub fn create_record(&mut self, key: &str, value: &[u8]) {
        create_record(key.as_ptr(), key.len(), value.as_ptr(), value.len());
    }

    pub fn release_key(&mut self, index: usize) {
        release_key(index);
    }

    pub fn add_credit(&mut self, source: usize, target: &str, amount: u64) {
        add_credit(source, target.as_ptr(), target.len(), amount);
    }

    pub fn finish(&mut self, result: &[u8]) {
        finish(result.as_ptr(), result.len());
    }

    pub fn reply(&mut self, value: &[u8]) {
        reply(value.as_ptr(), value.len());
    }

    pub fn send_message(&mut self, recipients: Recipients, payload: &[u8]) {
        let Recipients { slots, has_observers } = recipients;
        send_message(slots, has_observers.into(), payload.as_ptr(), payload.len());
    }

    pub fn get_connected_slots(&self) -> u64 {
        get_connected_slots()
    }

    pub fn log(&self, message: &str) {
        log(message.as_ptr(), message.len());
    }

    pub fn get_remaining_fuel(&self) -> u32 {
        get_remaining_fuel()
    }
}
