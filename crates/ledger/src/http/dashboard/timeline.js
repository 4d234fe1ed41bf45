// Converts heights to ages. Blocks alone do not measure time, because an outage has none.

import { formatDuration } from "./format.js";

/** The last answer of `fetchChain`, and when this page last saw its height rise. */
let chain;
let blockTime = performance.now();
let answerTime = performance.now();

export function updateTimeline(latest) {
  if (latest.height !== chain?.height) blockTime = performance.now();
  [chain, answerTime] = [latest, performance.now()];
}

/** Returns how long this page has seen no new block. */
export const getSilenceMs = () => performance.now() - blockTime;

/** The age comes from the nodes' clocks, never the viewer's, unless this page has itself seen a longer silence. */
export function getLastBlockAgeMs() {
  const block = chain?.blocks.at(-1);
  if (!block) return getSilenceMs();
  const sealedAgeMs = chain.now_unix_ms - block.sealed_unix_ms + performance.now() - answerTime;
  return Math.max(sealedAgeMs, getSilenceMs());
}

/** Describes block `target` as a time, seen from block `height`. */
export function formatRelativeTime({ blockTimeMs }, target, height) {
  if (target > height) return `in ${formatDuration((target - height) * blockTimeMs)}`;
  let ageMs = Math.max((chain?.height ?? height) - target, 0) * blockTimeMs + getLastBlockAgeMs();
  for (const stall of chain?.stalls ?? []) if (stall.height > target) ageMs += stall.delay_ms;
  const isExact = target >= (chain?.stalls_start_height ?? 0);
  return `${isExact ? "" : "at least "}${formatDuration(ageMs)} ago`;
}
