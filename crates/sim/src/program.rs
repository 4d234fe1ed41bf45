//! The modules of `program.wat`, and the encodings that it reads.

use std::sync::LazyLock;

use bytes::Bytes;
use leasehold_protocol::ProgramHash;
use leasehold_protocol::limits::MODULE_PART_BYTES;
use leasehold_runtime::{CompiledModule, MemoryProtection, Program};

use crate::checker::{Mark, Transfer};
use crate::genesis::get_balance_key;

pub const TIMER_KEY_PREFIX: &str = "timer/";
pub const MAX_TIMER_BYTES: u64 = 6_000;
/// The bit of the slot whose presence handlers trap.
pub const TRAPPING_SLOT_BIT: u64 = 1 << 2;

pub struct Module {
    pub bytes: Bytes,
    pub hash: ProgramHash,
}

/// They differ only in their ID, which is their index, and in the length of a custom section.
/// The last one is read in two parts.
pub static MODULES: LazyLock<[Module; 3]> = LazyLock::new(|| {
    let text =
        include_str!("program.wat").trim_end().strip_suffix(')').expect("a module is a list");
    [(0, 0), (1, 1), (2, MODULE_PART_BYTES)].map(|(id, byte_count)| {
        let text = format!(
            r#"{text} (global $id i64 (i64.const {id})) (@custom "padding" "{}"))"#,
            "x".repeat(byte_count)
        );
        let bytes = Bytes::from(wat::parse_str(text).expect("the module is valid"));
        Module { hash: ProgramHash::compute(&bytes), bytes }
    })
});

/// Panics unless `hash` is that of one of `MODULES`.
pub fn get_module_id(hash: ProgramHash) -> u64 {
    let index = MODULES.iter().position(|module| module.hash == hash);
    index.expect("programs: an executor misreads a module") as u64
}

/// All runs share the compilations.
pub fn instantiate_program(module: &[u8]) -> Program {
    static COMPILED: LazyLock<[CompiledModule; 3]> = LazyLock::new(|| {
        MODULES.each_ref().map(|module| {
            CompiledModule::compile(&module.bytes, MemoryProtection::BoundsChecks)
                .expect("the module compiles")
        })
    });
    let id = get_module_id(ProgramHash::compute(module));
    Program::instantiate(&COMPILED[id as usize]).expect("the module starts")
}

pub fn get_timer_key(match_name: &str) -> String {
    format!("{TIMER_KEY_PREFIX}{match_name}")
}

/// The integers at the start of the record that each tick changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimerRecord {
    /// The sum of `elapsed_periods` over all applied ticks.
    pub period_sum: u64,
    pub last_tick: u64,
    /// Every tick from this number on traps, unless it is 0.
    pub first_trap: u64,
    /// Each tick appends this much. Beyond `MAX_TIMER_BYTES`, it drops all that was appended.
    pub growth_bytes: u64,
    /// The ID of the module that the match started with, or whose upgrade ran last.
    pub module_id: u64,
    /// The upgrade of the module with this ID traps.
    pub trapping_id: u64,
    /// The calls of a module other than `module_id`, the upgrades of that one, the inputs of a
    /// disconnected slot, and the presence handlers that do not alternate.
    pub misfit_count: u64,
    /// What the presence handlers that have not trapped were told.
    pub connected_slots: u64,
}

impl TimerRecord {
    pub fn encode(self) -> Vec<u8> {
        let ticks = [self.period_sum, self.last_tick, self.first_trap, self.growth_bytes];
        let others = [MAX_TIMER_BYTES, self.module_id, self.trapping_id, self.misfit_count];
        ticks
            .into_iter()
            .chain(others)
            .chain([self.connected_slots])
            .flat_map(u64::to_le_bytes)
            .collect()
    }

    pub fn decode(value: &[u8]) -> Self {
        let [
            period_sum,
            last_tick,
            first_trap,
            growth_bytes,
            _,
            module_id,
            trapping_id,
            misfit_count,
            connected_slots,
        ] = std::array::from_fn(|index| u64::from_le_bytes(value.as_chunks().0[index]));
        Self {
            period_sum,
            last_tick,
            first_trap,
            growth_bytes,
            module_id,
            trapping_id,
            misfit_count,
            connected_slots,
        }
    }

    /// Whether 1 to `max_count` ticks, upgrades and presence handlers can turn the value `earlier` into `later`.
    pub fn is_reachable(earlier: &[u8], later: &[u8], max_count: u64) -> bool {
        let (record, Self { last_tick, module_id, connected_slots, .. }) =
            (Self::decode(earlier), Self::decode(later));
        let header =
            Self { period_sum: last_tick, last_tick, module_id, connected_slots, ..record }
                .encode();
        let Some(tail) = later.strip_prefix(&header[..]) else { return false };
        let other_count = u32::from(module_id != record.module_id)
            + (connected_slots ^ record.connected_slots).count_ones();
        let Some(max_count) = max_count.checked_sub(other_count.into()) else {
            return false;
        };
        if last_tick == record.last_tick {
            return tail == &earlier[header.len()..];
        }
        let growth_bytes = record.growth_bytes.max(1) as usize;
        // Each tick appends the low byte of its number. An executor may skip numbers.
        let is_appended = |bytes: &[u8], min_count: usize| {
            let mut numbers = record.last_tick + 1..=last_tick;
            let is_tick =
                |chunk: &[u8]| numbers.any(|number| chunk.iter().all(|&byte| byte == number as u8));
            (min_count + bytes.len() / growth_bytes) as u64 <= max_count
                && bytes.len().is_multiple_of(growth_bytes)
                && bytes.last().is_none_or(|&byte| byte == last_tick as u8)
                && bytes.chunks(growth_bytes).all(is_tick)
        };
        let ticks_until_reset = (MAX_TIMER_BYTES as usize - earlier.len()) / growth_bytes + 1;
        last_tick > record.last_tick
            && max_count > 0
            && match (record.growth_bytes, tail.strip_prefix(&earlier[header.len()..])) {
                (0, _) => tail.is_empty(),
                (_, Some(bytes)) if !bytes.is_empty() && is_appended(bytes, 0) => true,
                _ => is_appended(tail, ticks_until_reset),
            }
    }
}

/// Returns the input of a call: three integers, and two keys of 10 bytes.
pub fn encode_call(mark: Mark, transfer: Transfer) -> Vec<u8> {
    let integers = [mark.offset.into(), mark.addend as u64, transfer.amount].map(u64::to_le_bytes);
    let keys = [transfer.source, transfer.target].map(get_balance_key).concat();
    [integers.as_flattened(), keys.as_bytes()].concat()
}
