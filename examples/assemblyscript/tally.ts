// A program in AssemblyScript, written against the ABI alone. Record 0 is a list of one-byte votes:
// an input appends its first byte, and the reply is a sentence with that vote's count.

@external("leasehold_v1", "reply")
declare function reply(address: usize, length: u32): void;
@external("leasehold_v1", "panic")
declare function panic(address: usize, length: u32): void;

const ABSENT: u32 = 0xffffffff;
const TIMER_SLOT: u32 = 0xffffffff;

@unmanaged
class Frame {
  sequence: u64;
  randomSeed: u64;
  tick: u64;
  elapsedPeriods: u32;
  periodMs: u32;
  slot: u32;
  recordCount: u32;
  inputAddress: usize;
  inputLength: u32;
  // The first entry of the record table.
  valueAddress: usize;
  valueLength: u32;
}

// Replaces the default import `env.abort`, which the executor lacks.
function reportAbort(message: string | null, file: string | null, line: u32, column: u32): void {
  const text = String.UTF8.encode(message ? message : "abort");
  panic(changetype<usize>(text), text.byteLength);
}

export function leasehold_call_v1(frame: Frame): void {
  if (frame.slot == TIMER_SLOT) return;
  assert(frame.inputLength == 1, "a vote has one byte");
  const oldLength = frame.valueLength == ABSENT ? 0 : frame.valueLength;
  const votes = new Uint8Array(oldLength + 1);
  memory.copy(votes.dataStart, frame.valueAddress, oldLength);
  const vote = load<u8>(frame.inputAddress);
  votes[oldLength] = vote;
  frame.valueAddress = votes.dataStart;
  frame.valueLength = votes.length;

  let count = 0;
  for (let index = 0; index < votes.length; index++) count += i32(votes[index] == vote);
  const text = String.UTF8.encode(`${count} of ${votes.length} votes`);
  reply(changetype<usize>(text), text.byteLength);
}
