// The AssemblyScript program of loads/data-load.mjs and loads/wide-history.mjs.
// An input is a list of operations on named records.
// Record 0 has five u64: the last call's ID, the last tick, the sum of elapsed_periods, a count of
// violations that the program saw, and the number of calls.
// scripts/build-programs builds interpreter.wasm.
@external("leasehold_v1", "reply") declare function reply(address: usize, length: u32): void;
@external("leasehold_v1", "reject") declare function reject(address: usize, length: u32): void;
@external("leasehold_v1", "panic") declare function panic(address: usize, length: u32): void;
@external("leasehold_v1", "finish") declare function finish(address: usize, length: u32): void;
@external("leasehold_v1", "find_key") declare function findKey(address: usize, length: u32): u32;
@external("leasehold_v1", "get_key") declare function getKey(index: u32, address: usize): u32;
@external("leasehold_v1", "release_key") declare function releaseKey(index: u32): void;
@external("leasehold_v1", "create_record") declare function createRecord(key: usize, keyLength: u32, value: usize, length: u32): void;
@external("leasehold_v1", "add_credit") declare function addCredit(index: u32, key: usize, keyLength: u32, amount: u64): void;

let callCount: u32 = 0;
function recurse(depth: u32): u32 { return depth == 0xffffffff ? 0 : recurse(depth + 1) ^ recurse(depth + 2); }
function getProbeAddress(index: u32): usize { return index < 24 ? 65536 + index * 300000 + 250 : 8388608 - 8 - (index - 24) * 253; }

export function leasehold_call_v1(frame: usize): void {
  const header = load<u32>(frame + 48);
  let violations: u64 = callCount++;
  for (let index: u32 = 0; index < 32; index++) {
    violations += u64(load<u64>(getProbeAddress(index)) != 0);
    store<u64>(getProbeAddress(index), -1);
  }
  if (load<u32>(frame + 32) == 0xffffffff) {
    const tick = load<u64>(frame + 16), elapsed = u64(load<u32>(frame + 24));
    if (elapsed == 0 || tick != load<u64>(header + 8) + elapsed) violations += 1 << 16;
    store<u64>(header + 8, tick);
    store<u64>(header + 16, load<u64>(header + 16) + elapsed);
    store<u64>(header + 24, load<u64>(header + 24) + violations);
    return;
  }
  store<u64>(header + 24, load<u64>(header + 24) + violations);
  store<u64>(header + 32, load<u64>(header + 32) + 1);
  let position = load<u32>(frame + 40);
  const end = position + load<u32>(frame + 44);
  store<u64>(header, load<u64>(position));
  reply(header, 40);
  for (position += 8; position < end; ) {
    const kind = load<u8>(position), keyLength: u32 = load<u16>(position + 1);
    const argument = load<u32>(position + 3), length: u32 = load<u16>(position + 7);
    const key = position + 9, value = key + keyLength;
    position = value + length;
    const index = findKey(key, keyLength), entry = frame + 48 + 8 * index;
    if (kind == 1) memory.copy(load<u32>(entry) + argument, value, length);
    else if (kind == 2) v128.store(load<u32>(entry) + argument - 48, v128.load(value), 48);
    else if (kind == 3) { store<u32>(entry, value); store<u32>(entry + 4, length); }
    else if (kind == 4) store<u32>(entry + 4, 0xffffffff);
    else if (kind == 5) createRecord(key, keyLength, value, length);
    else if (kind == 6) releaseKey(index);
    else if (kind == 7) addCredit(index, value, length, argument);
    else if (kind == 8) finish(value, length);
    else if (kind == 9) getKey(index, load<u32>(entry) + argument);
    else if (kind == 10) reject(value, length);
    else if (kind == 11) panic(value, length);
    else if (kind == 12) { while (true) store<u32>(header, load<u32>(header) + 1); }
    else if (kind == 13) store<u32>(header, recurse(0));
    else store<u64>(8388608 - 4, -1);
  }
}
