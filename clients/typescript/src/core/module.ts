/** The WebAssembly build of the SDK core. `clients/c/include/leasehold.h` documents its functions. */

import { decodeModule } from "./module-encoding.js";
import { ENCODED_MODULE } from "./module-text.js";

/** An address in the module's memory. 0 is null. */
export type Pointer = number;

/** `LeaseholdValueKind`. */
export enum ValueKind {
  Null,
  Boolean,
  Integer,
  Amount,
  Text,
  Bytes,
  List,
  Map,
}

export interface CoreExports {
  memory: WebAssembly.Memory;
  leasehold_reserve_buffer(length: number): Pointer;
  leasehold_get_panic_message(): Pointer;

  leasehold_create_boolean(value: number): Pointer;
  leasehold_create_integer(value: bigint): Pointer;
  leasehold_create_text(data: Pointer, length: number): Pointer;
  leasehold_create_bytes(data: Pointer, length: number): Pointer;
  leasehold_create_list(): Pointer;
  leasehold_create_map(): Pointer;
  leasehold_append_item(list: Pointer, item: Pointer): void;
  leasehold_set_field(map: Pointer, name: Pointer, item: Pointer): void;
  leasehold_free_value(value: Pointer): void;
  leasehold_get_kind(value: Pointer): ValueKind;
  leasehold_get_integer(value: Pointer): bigint;
  leasehold_get_bytes(value: Pointer): Pointer;
  leasehold_get_length(value: Pointer): number;
  leasehold_get_item(value: Pointer, index: number): Pointer;
  leasehold_get_field_name(value: Pointer, index: number): Pointer;

  leasehold_create_hosted_client(options: Pointer, nowMs: number): Pointer;
  leasehold_free_client(client: Pointer): void;
  leasehold_get_last_error(): Pointer;
  leasehold_start_call(client: Pointer, target: bigint, method: Pointer, input: Pointer): bigint;
  leasehold_call(
    client: Pointer,
    target: bigint,
    method: Pointer,
    input: Pointer,
    timeoutMs: number,
  ): Pointer;
  leasehold_release(client: Pointer, id: bigint): void;
  leasehold_submit(
    client: Pointer,
    handle: bigint,
    operations: Pointer,
    operationsLength: number,
    result: Pointer,
    resultLength: number,
  ): bigint;
  leasehold_poll_event(client: Pointer, timeoutMs: number): Pointer;

  leasehold_set_time(client: Pointer, nowMs: number): void;
  leasehold_handle_timeout(client: Pointer): number;
  leasehold_has_background_work(client: Pointer): number;
  leasehold_handle_input(client: Pointer, connection: bigint, data: Pointer, length: number): void;
  leasehold_handle_disconnect(client: Pointer, connection: bigint, reason: Pointer): void;
  leasehold_take_output(client: Pointer, connection: bigint): Pointer;
}

let coreExports: CoreExports | undefined;
let memoryBytes = new Uint8Array(0);
let memoryView = new DataView(memoryBytes.buffer);

/** Instantiates the module on first use. All clients of a thread share the instance. */
export function getCore(): CoreExports {
  if (coreExports) return coreExports;
  const instance = new WebAssembly.Instance(new WebAssembly.Module(decodeModule(ENCODED_MODULE)));
  return (coreExports = instance.exports as unknown as CoreExports);
}

/** A trap leaves the instance in an unknown state, so the next use creates another. */
export function discardCore(): void {
  coreExports = undefined;
  memoryBytes = new Uint8Array(0);
}

/** The array is valid until the next call into the module, which may grow the memory. */
export function getMemoryBytes(): Uint8Array<ArrayBuffer> {
  // Growing the memory detaches its previous buffer.
  if (memoryBytes.length === 0) {
    memoryBytes = new Uint8Array(getCore().memory.buffer);
    memoryView = new DataView(memoryBytes.buffer);
  }
  return memoryBytes;
}

export function readUint32(address: Pointer): number {
  getMemoryBytes();
  return memoryView.getUint32(address >>> 0, true);
}

/** Reads a 64-bit counter, which stays below 2^53. */
export function readCounter(address: Pointer): number {
  return readUint32(address) + readUint32(address + 4) * 2 ** 32;
}

/** Returns a view, with the same validity as `getMemoryBytes`. */
export function viewBytes(address: Pointer, length: number): Uint8Array<ArrayBuffer> {
  // A pointer above 2 GiB arrives as a negative number.
  const start = address >>> 0;
  return getMemoryBytes().subarray(start, start + length);
}

/** Copies `bytes` and a terminating zero to the module's one input buffer. */
export function copyToBuffer(bytes: Uint8Array): Pointer {
  const address = getCore().leasehold_reserve_buffer(bytes.length + 1) >>> 0;
  const memory = getMemoryBytes();
  memory.set(bytes, address);
  memory[address + bytes.length] = 0;
  return address;
}
