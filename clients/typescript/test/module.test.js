import assert from "node:assert/strict";
import { homedir } from "node:os";
import { test } from "node:test";
import { decodeModule, encodeModule } from "../dist/core/module-encoding.js";
import { ENCODED_MODULE } from "../dist/core/module-text.js";
import { measureBundle } from "../scripts/measure-bundle.js";

test("the browser bundle is at most 230 kB with brotli", async (context) => {
  const { byteCount, brotliBytes, gzipBytes } = await measureBundle();
  context.diagnostic(`${byteCount} bytes, ${brotliBytes} with brotli, ${gzipBytes} with gzip`);
  assert.ok(brotliBytes <= 230_000, `the bundle has ${brotliBytes} bytes`);
});

test("the module has no imports, and no path of the machine that built it", () => {
  const bytes = decodeModule(ENCODED_MODULE);
  assert.deepEqual(WebAssembly.Module.imports(new WebAssembly.Module(bytes)), []);
  assert.ok(!Buffer.from(bytes).includes(`${homedir()}/.cargo`));
});

test("the module's text encoding restores every byte value", () => {
  const bytes = Uint8Array.from({ length: 1000 }, (_, index) => index * 7);
  assert.deepEqual(decodeModule(encodeModule(bytes)), bytes);
});

test("the module's text encoding restores natural, other and truncated alignments", () => {
  const code = Uint8Array.of(0x28, 2, 8, 0x37, 0, 8, 0x29, 3);
  for (let length = 0; length <= code.length; length++) {
    const bytes = code.slice(0, length);
    assert.deepEqual(decodeModule(encodeModule(bytes)), bytes);
  }
});

test("the module's text encoding restores the lengths of functions, however they end", () => {
  const body = [0x41, 0x80, 1, 0x28, 2, 0x81, 1, 0x0b];
  const functions = Array.from({ length: body.length + 1 }, (_, length) => [
    length,
    ...body.slice(0, length),
  ]);
  const paddedFunction = [0x81, 0, 0x0b];
  const section = [functions.length + 1, ...functions.flat(), ...paddedFunction];
  const module = Uint8Array.of(...new Array(8).fill(0), 10, section.length, ...section);
  for (let length = 0; length <= module.length; length++) {
    const bytes = module.slice(0, length);
    assert.deepEqual(decodeModule(encodeModule(bytes)), bytes);
  }
});

test("the module's text is ASCII, so that a bundler's output needs no character set", () => {
  assert.doesNotMatch([...ENCODED_MODULE.streams, ENCODED_MODULE.data].join(""), /\P{ASCII}/u);
});
