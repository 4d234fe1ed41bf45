//! The functions that a module may import. They only collect effects, and cost fuel by size.

use leasehold_module::{HEADER_BYTES, IMPORT_MODULE};
use leasehold_protocol::{
    CallEffects, Error, KeyList, Recipients, RecordIndex, check_record_index,
};
use wasmtime::{Engine, Linker, Memory, Result, Trap};

use crate::frame::ABSENT;
use crate::header::{get_fuel, set_fuel};
use crate::reset::mark_range;

const IMPORT_FUEL: u64 = 200;
/// `find_key` compares its argument with every key.
const FUEL_PER_KEY: u64 = 8;
const MAX_MESSAGE_BYTES: usize = 512;
const MAX_LOG_LINES: usize = 8;

type Caller<'a> = wasmtime::Caller<'a, HostState>;

#[derive(Default)]
pub(crate) struct HostState {
    /// The epoch in which the running call began.
    pub start_epoch: u32,
    /// `None` while the start function runs, which has no delegation.
    pub memory: Option<Memory>,
    pub keys: Option<KeyList>,
    pub record_count: usize,
    pub connected_slots: u64,
    pub effects: Effects,
}

/// What the present call has asked for.
#[derive(Default)]
pub(crate) struct Effects {
    pub call: CallEffects,
    pub rejection: Option<String>,
    pub log_lines: Vec<String>,
}

pub(crate) fn create_linker(engine: &Engine) -> Result<Linker<HostState>> {
    let mut linker = Linker::new(engine);
    linker
        .func_wrap(IMPORT_MODULE, "get_key", get_key)?
        .func_wrap(IMPORT_MODULE, "find_key", find_key)?
        .func_wrap(IMPORT_MODULE, "create_record", create_record)?
        .func_wrap(IMPORT_MODULE, "release_key", release_key)?
        .func_wrap(IMPORT_MODULE, "add_credit", add_credit)?
        .func_wrap(IMPORT_MODULE, "finish", set_result)?
        .func_wrap(IMPORT_MODULE, "reply", set_reply)?
        .func_wrap(IMPORT_MODULE, "reject", set_rejection)?
        .func_wrap(IMPORT_MODULE, "panic", raise_panic)?
        .func_wrap(IMPORT_MODULE, "log_message", log_message)?
        .func_wrap(IMPORT_MODULE, "get_remaining_fuel", get_remaining_fuel)?
        .func_wrap(IMPORT_MODULE, "get_connected_slots", get_connected_slots)?
        .func_wrap(IMPORT_MODULE, "send_message", send_message)?;
    Ok(linker)
}

pub(crate) fn get_guest_bytes(memory: &[u8], address: u32, length: u32) -> Result<&[u8], Error> {
    let bytes = memory.get(address as usize..address as usize + length as usize);
    bytes.ok_or_else(|| {
        Error::ProgramTrapped(format!("{length} bytes at address {address} are outside the memory"))
    })
}

fn charge_fuel(caller: &mut Caller<'_>, fuel: u64) -> Result<()> {
    let (header, _) = split_memory(caller)?;
    let remaining = get_fuel(header).checked_sub(fuel);
    set_fuel(header, remaining.unwrap_or(0));
    Ok(remaining.map(drop).ok_or(Trap::OutOfFuel)?)
}

/// Returns the header and the guest's memory.
fn split_memory<'a>(caller: &'a mut Caller<'_>) -> Result<(&'a mut [u8], &'a mut [u8])> {
    let error = || Error::ProgramTrapped("the start function may call no import".to_owned());
    let memory = caller.data().memory.ok_or_else(error)?;
    Ok(memory.data_mut(caller).split_at_mut(HEADER_BYTES))
}

fn read_bytes(caller: &mut Caller<'_>, address: u32, length: u32) -> Result<Vec<u8>> {
    charge_fuel(caller, IMPORT_FUEL + u64::from(length))?;
    Ok(get_guest_bytes(split_memory(caller)?.1, address, length)?.to_vec())
}

fn read_key(caller: &mut Caller<'_>, address: u32, length: u32) -> Result<String> {
    Ok(String::from_utf8(read_bytes(caller, address, length)?)?)
}

/// The result is one line without control characters, so it is safe in a log and on a terminal.
fn read_message(caller: &mut Caller<'_>, address: u32, length: u32) -> Result<String> {
    let bytes = read_bytes(caller, address, length.min(MAX_MESSAGE_BYTES as u32))?;
    charge_fuel(caller, 4 * bytes.len() as u64)?;
    Ok(String::from_utf8_lossy(&bytes).replace(char::is_control, " "))
}

fn check_index(caller: &mut Caller<'_>, index: u32) -> Result<RecordIndex> {
    charge_fuel(caller, IMPORT_FUEL)?;
    Ok(check_record_index(index as usize, caller.data().record_count)?)
}

/// The only import that writes memory, so it marks what it wrote as an instrumented store does.
fn get_key(mut caller: Caller<'_>, index: u32, address: u32) -> Result<u32> {
    let index = check_index(&mut caller, index)?;
    let keys = caller.data().keys.clone().unwrap_or_default();
    let key = keys.get_key(index).as_bytes();
    let (header, memory) = split_memory(&mut caller)?;
    get_guest_bytes(memory, address, key.len() as u32)?;
    let range = address as usize..address as usize + key.len();
    memory[range.clone()].copy_from_slice(key);
    mark_range(header, range);
    Ok(key.len() as u32)
}

fn find_key(mut caller: Caller<'_>, address: u32, length: u32) -> Result<u32> {
    let key = read_bytes(&mut caller, address, length)?;
    let keys = caller.data().keys.clone().unwrap_or_default();
    charge_fuel(&mut caller, FUEL_PER_KEY * keys.len() as u64)?;
    let index = keys.iter().position(|candidate| candidate.as_bytes() == key);
    Ok(index.map_or(ABSENT, |index| index as u32))
}

fn create_record(
    mut caller: Caller<'_>,
    key: u32,
    key_length: u32,
    value: u32,
    length: u32,
) -> Result<()> {
    let key = read_key(&mut caller, key, key_length)?;
    let value = read_bytes(&mut caller, value, length)?;
    Ok(caller.data_mut().effects.call.create_record(key, value)?)
}

fn release_key(mut caller: Caller<'_>, index: u32) -> Result<()> {
    let index = check_index(&mut caller, index)?;
    caller.data_mut().effects.call.release_key(index);
    Ok(())
}

fn add_credit(
    mut caller: Caller<'_>,
    source: u32,
    target: u32,
    length: u32,
    amount: u64,
) -> Result<()> {
    let source = check_index(&mut caller, source)?;
    let target = read_key(&mut caller, target, length)?;
    Ok(caller.data_mut().effects.call.add_credit(source, target, amount)?)
}

fn set_result(mut caller: Caller<'_>, address: u32, length: u32) -> Result<()> {
    let result = read_bytes(&mut caller, address, length)?;
    Ok(caller.data_mut().effects.call.set_result(result)?)
}

fn set_reply(mut caller: Caller<'_>, address: u32, length: u32) -> Result<()> {
    let reply = read_bytes(&mut caller, address, length)?;
    Ok(caller.data_mut().effects.call.set_reply(reply)?)
}

fn set_rejection(mut caller: Caller<'_>, address: u32, length: u32) -> Result<()> {
    caller.data_mut().effects.rejection = Some(read_message(&mut caller, address, length)?);
    Ok(())
}

fn raise_panic(mut caller: Caller<'_>, address: u32, length: u32) -> Result<()> {
    Err(Error::ProgramTrapped(read_message(&mut caller, address, length)?).into())
}

fn log_message(mut caller: Caller<'_>, address: u32, length: u32) -> Result<()> {
    let line = read_message(&mut caller, address, length)?;
    let lines = &mut caller.data_mut().effects.log_lines;
    lines.extend((lines.len() < MAX_LOG_LINES).then_some(line));
    Ok(())
}

fn get_remaining_fuel(mut caller: Caller<'_>) -> Result<u32> {
    charge_fuel(&mut caller, IMPORT_FUEL)?;
    Ok(get_fuel(split_memory(&mut caller)?.0).try_into().unwrap_or(u32::MAX))
}

fn get_connected_slots(mut caller: Caller<'_>) -> Result<u64> {
    charge_fuel(&mut caller, IMPORT_FUEL)?;
    Ok(caller.data().connected_slots)
}

fn send_message(
    mut caller: Caller<'_>,
    slots: u64,
    has_observers: u32,
    address: u32,
    length: u32,
) -> Result<()> {
    let payload = read_bytes(&mut caller, address, length)?;
    let recipients = Recipients { slots, has_observers: has_observers != 0 };
    Ok(caller.data_mut().effects.call.add_message(recipients, payload)?)
}
