// The charts of the last minute of blocks.

import { createElement, createShape, updateElement } from "./dom.js";
import { formatCount, formatName, formatSeconds } from "./format.js";

export const CHART_BLOCKS = 150;
const PLOT = { left: 46, right: 636, top: 8, bottom: 168 };

/** Returns the axes of a chart over `blocks`, and the functions from data to coordinates. */
function createAxes(blocks, maximum, formatValue) {
  const step = (PLOT.right - PLOT.left) / CHART_BLOCKS;
  const toX = (height) => PLOT.right - (blocks.at(-1).height - height + 1) * step;
  const toY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const createLabel = (x, y, anchor, text) =>
    createShape("text", { x, y, "text-anchor": anchor }, text);
  const shapes = [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
    const y = toY(fraction * maximum);
    return [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createLabel(PLOT.left - 6, y + 4, "end", formatValue(fraction * maximum)),
    ];
  });
  for (const { height } of blocks) {
    if (height % 25 === 0 && toX(height) < PLOT.right - 20) {
      shapes.push(createLabel(toX(height), PLOT.bottom + 16, "middle", formatCount(height)));
    }
  }
  return { shapes, step, toX, toY };
}

function renderLegend(id, entries) {
  const createItem = ([series, label]) => createElement("li", { class: `series-${series}` }, label);
  updateElement(id, ...entries.map(createItem));
}

export function renderBudget(blocks, parameters) {
  // A light load would be invisible against the whole budget.
  const peak = Math.max(...blocks.map((block) => block.write_count), 1);
  const maximum = Math.min(parameters.writes_per_block, 4 * Math.ceil(peak / 3));
  const { shapes, step, toX, toY } = createAxes(blocks, maximum, formatCount);
  for (const block of blocks) {
    let total = 0;
    block.classes.forEach(({ write_count: writeCount }, index) => {
      if (writeCount === 0) return;
      total += writeCount;
      const size = { width: step * 0.8, height: PLOT.bottom - toY(writeCount) };
      const position = { x: toX(block.height), y: toY(total) };
      shapes.push(createShape("rect", { class: `series-${index}`, ...position, ...size }));
    });
  }
  updateElement("budget-chart", ...shapes);
  const entries = blocks.at(-1).classes.map(({ name }, index) => [index, formatName(name)]);
  renderLegend("budget-legend", entries);
}

/** A block without a measurement has no point, since zero would claim that there is no lag. */
export function renderLag(blocks) {
  const measured = blocks.filter((block) => block.commit_lag_ms);
  const peakMs = Math.max(...measured.map((block) => block.commit_lag_ms), 1);
  const { shapes, toX, toY } = createAxes(blocks, 2000 * Math.ceil(peakMs / 1900), formatSeconds);
  const markers = measured.map((block) =>
    createShape("circle", { cx: toX(block.height), cy: toY(block.commit_lag_ms), r: 2 }),
  );
  updateElement("lag-chart", ...shapes, createShape("g", { class: "series-5" }, ...markers));
  const label = measured.length > 0 ? `worst ${formatSeconds(peakMs)}` : "no measurement";
  renderLegend("lag-legend", [[5, label]]);
}
