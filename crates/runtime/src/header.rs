//! Reads and writes the fuel and the flags that precede the guest's memory.

use leasehold_module::{FAILED_GROWTH_OFFSET, FUEL_OFFSET, OUT_OF_FUEL_OFFSET};

/// What the instrumentation has noted during a call.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flags {
    pub has_failed_growth: bool,
    pub is_out_of_fuel: bool,
}

pub(crate) fn take_flags(header: &mut [u8]) -> Flags {
    let [has_failed_growth, is_out_of_fuel] = [FAILED_GROWTH_OFFSET, OUT_OF_FUEL_OFFSET]
        .map(|offset| std::mem::take(&mut header[offset]) != 0);
    Flags { has_failed_growth, is_out_of_fuel }
}

pub(crate) fn get_fuel(header: &[u8]) -> u64 {
    let bytes = header[FUEL_OFFSET..].first_chunk().expect("the header contains the fuel");
    i64::from_le_bytes(*bytes).try_into().unwrap_or(0)
}

pub(crate) fn set_fuel(header: &mut [u8], fuel: u64) {
    let bytes = i64::try_from(fuel).unwrap_or(i64::MAX).to_le_bytes();
    header[FUEL_OFFSET..][..bytes.len()].copy_from_slice(&bytes);
}
