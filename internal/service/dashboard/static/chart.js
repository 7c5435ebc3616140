/** @import { LoadSample } from "./api.js" */
import { createElement } from "./elements.js";
import { formatInteger, formatTime } from "./format.js";

export const SAMPLE_MS = 3000;
const HEIGHT = 200;
const PLOT = { left: 50, top: 20, bottom: HEIGHT - 22 };
const GRID_INTERVAL_COUNT = 4;
const MIN_EPOCH_LABEL_WIDTH = 60;
const MIN_TIME_LABEL_WIDTH = 110;

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 * @returns {SVGElement}
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * @param {number} maxValue
 * @returns {number} A round distance between grid lines, with which the axis covers maxValue.
 */
function computeGridStep(maxValue) {
  const minStep = Math.max(maxValue / GRID_INTERVAL_COUNT, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return Math.ceil(minStep / magnitude) * magnitude;
}

/**
 * @param {number} gridStep
 * @param {number} width
 * @param {(value: number) => number} getY
 * @returns {SVGElement[]}
 */
function createValueAxis(gridStep, width, getY) {
  return Array.from({ length: GRID_INTERVAL_COUNT + 1 }, (_, index) => index * gridStep).flatMap((value) => [
    createShape("line", { class: "grid", x1: PLOT.left, x2: width, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatInteger(value)),
  ]);
}

/**
 * Returns the time labels and the reshuffle markers. It omits labels that would overlap.
 * @param {LoadSample[]} samples
 * @param {number} width
 * @param {(index: number) => number} getX
 * @returns {SVGElement[]}
 */
function createTimeAxis(samples, width, getX) {
  const shapes = [];
  let nextTimeX = 0;
  let nextEpochX = 0;
  for (const [index, sample] of samples.entries()) {
    const x = getX(index);
    const canLabel = x < width - MIN_EPOCH_LABEL_WIDTH / 2;
    if (canLabel && x >= nextTimeX) {
      shapes.push(createShape("text", { x, y: HEIGHT - 4, "text-anchor": "middle" }, formatTime(sample.start_ms)));
      nextTimeX = x + MIN_TIME_LABEL_WIDTH;
    }
    if (sample.epoch === (samples[index - 1] ?? sample).epoch) continue;
    shapes.push(createShape("line", { class: "reshuffle", x1: x, x2: x, y1: PLOT.top - 4, y2: PLOT.bottom }));
    if (canLabel && x >= nextEpochX) {
      shapes.push(createShape("text", { x, y: 10, "text-anchor": "middle" }, `epoch ${sample.epoch}`));
      nextEpochX = x + MIN_EPOCH_LABEL_WIDTH;
    }
  }
  return shapes;
}

/**
 * @param {HTMLElement} container
 * @param {LoadSample[]} samples Oldest first. The intervals between them are unknown, and stay blank.
 * @param {number} lagMs The unknown time after the last sample.
 * @param {"transfers_per_second" | "commit_p99_ms"} field
 * @param {string} unit
 * @returns {void}
 */
export function renderChart(container, samples, lagMs, field, unit) {
  if (samples.length < 2) {
    container.replaceChildren(createElement("p", { className: "muted" }, "Waiting for final blocks."));
    return;
  }
  const width = container.clientWidth;
  /** @type {(index: number) => number} */
  const getOffset = (index) => (Number(samples.at(index)?.start_ms) - Number(samples[0]?.start_ms)) / SAMPLE_MS;
  const sampleWidth = (width - PLOT.left) / (getOffset(-1) + Math.floor(lagMs / SAMPLE_MS));
  const gridStep = computeGridStep(Math.max(...samples.map((sample) => sample[field])));
  /** @type {(index: number) => number} */
  const getX = (index) => PLOT.left + getOffset(index) * sampleWidth;
  /** @type {(value: number) => number} */
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (gridStep * GRID_INTERVAL_COUNT);

  const runStarts = [...samples.keys()].filter((index) => index === 0 || getOffset(index) > getOffset(index - 1) + 1);
  const series = runStarts.flatMap((start, runIndex) => {
    const end = runStarts[runIndex + 1] ?? samples.length;
    const points = samples.slice(start, end).map((sample, index) => `${getX(start + index)},${getY(sample[field])}`);
    return [
      createShape("polygon", { class: "area", points: `${getX(start)},${PLOT.bottom} ${points.join(" ")} ${getX(end - 1)},${PLOT.bottom}` }),
      createShape("polyline", { class: "series", points: points.join(" ") }),
    ];
  });
  const tooltips = samples.map((sample, index) =>
    createShape(
      "rect",
      { class: "sample", x: getX(index - 0.5), y: PLOT.top, width: sampleWidth, height: PLOT.bottom - PLOT.top },
      createShape("title", {}, `${formatTime(sample.start_ms)}: ${formatInteger(sample[field])} ${unit}`),
    ),
  );
  container.replaceChildren(
    createShape(
      "svg",
      { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": `${unit} over time` },
      ...createValueAxis(gridStep, width, getY),
      ...createTimeAxis(samples, width, getX),
      ...series,
      ...tooltips,
    ),
  );
}
