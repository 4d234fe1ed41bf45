// Formats numbers, keys and values.

import { createElement, createLink } from "./dom.js";

const MAX_VALUE_BYTES = 256;
const INTEGER_BYTES = 8;

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(1)} s`;
export const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
export const formatTime = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
export const formatName = (name) => name.replaceAll("_", " ");
export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

export function formatDuration(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 4);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${unit}`;
}

/** Marks spaces and other invisible characters. A copy of the text still has the characters themselves. */
export function createKey(key) {
  const parts = key.split(/([\p{Z}\p{C}])/u).map((part, index) => {
    if (index % 2 === 0) return part;
    const code = part.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    const attributes = { class: "invisible", "data-symbol": part === " " ? "␣" : `U+${code}` };
    return createElement("span", attributes, createElement("span", {}, part));
  });
  return createElement("code", {}, parts);
}

export const createKeyLink = (key) => createLink({ record: key }, createKey(key));
export const createDelegationLink = (number) => createLink({ delegation: number }, String(number));

export function createOwnerLink(principals, id) {
  const name = principals.find((principal) => principal.id === id)?.name;
  return name === undefined ? `principal ${id}` : createLink({ owner: name }, name);
}

/** Shows printable UTF-8 as text, and anything else in hexadecimal, with the integer that it may be. */
export function createValue(base64) {
  if (base64 === null) return createElement("small", {}, "absent");
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const shown = bytes.subarray(0, MAX_VALUE_BYTES);
  const text = new TextDecoder().decode(shown, { stream: shown.length < bytes.length });
  const toHex = (byte) => byte.toString(16).padStart(2, "0");
  const isBinary = /[^\P{Cc}\n\t]|\ufffd/u.test(text);
  const content = isBinary ? `0x${Array.from(shown, toHex).join("")}` : text;
  const suffix = shown.length < bytes.length ? `… (${formatCount(bytes.length)} bytes)` : "";
  const code = createElement("code", {}, content + suffix);
  if (!isBinary || bytes.length !== INTEGER_BYTES) return code;
  const integer = new DataView(bytes.buffer).getBigUint64(0, true);
  return [`${integer.toLocaleString("en-US")} `, createElement("small", {}, code)];
}
