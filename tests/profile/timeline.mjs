// Turns the nodes' `timeline` log events into the end of each phase of each block.

import { readFileSync } from "node:fs";

export const PHASES = ["credit", "encode", "seal", "execute", "commit", "notify"];

export function computeQuantile(values, fraction) {
  return values.toSorted((a, b) => a - b)[Math.max(0, Math.ceil(fraction * values.length) - 1)];
}

/** Each event has the `node`, its `timeMs`, a `step` and a `height`. */
export function readEvents(nodes) {
  return nodes.flatMap(({ name, log }) =>
    readFileSync(log, "utf8")
      .split("\n")
      .filter((line) => line.includes('"target":"timeline"'))
      .map((line) => JSON.parse(line))
      .map((event) => ({ ...event, node: name, timeMs: Date.parse(event.timestamp) })),
  );
}

/**
 * Returns the blocks that were sealed between `startMs` and `endMs`. For each phase, a block has the
 * last event of each node, in the order of `offsetMs`, the time since the previous block's seal.
 */
export function listBlocks(events, startMs, endMs) {
  const blocks = new Map();
  for (const event of events.filter(({ step }) => PHASES.includes(step))) {
    const block = blocks.get(event.height) ?? { checkpointCount: 0, lateCount: 0, nodes: {} };
    (block.nodes[event.step] ??= new Map()).set(event.node, event);
    block.checkpointCount += event.checkpoint_count ?? 0;
    block.lateCount += event.is_late ? event.checkpoint_count : 0;
    blocks.set(event.height, block);
  }
  const getSealMs = (height) => blocks.get(height)?.nodes.seal?.values().next().value.timeMs;
  const isMeasured = ([height]) => getSealMs(height - 1) >= startMs && getSealMs(height) <= endMs;
  return [...blocks].filter(isMeasured).map(([height, { nodes, ...counts }]) => {
    // A restarted node repeats the heights that it has missed.
    const isLive = ({ timeMs }) => timeMs < getSealMs(height) + 2000;
    const toOffset = (event) => ({ ...event, offsetMs: event.timeMs - getSealMs(height - 1) });
    const listEnds = (phase) =>
      [...(nodes[phase]?.values() ?? [])]
        .filter(isLive)
        .map(toOffset)
        .sort((a, b) => a.offsetMs - b.offsetMs);
    const phases = Object.fromEntries(PHASES.map((phase) => [phase, listEnds(phase)]));
    return { ...counts, phases, sealMs: getSealMs(height) };
  });
}
