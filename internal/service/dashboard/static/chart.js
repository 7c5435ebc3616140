/** @import { LoadSample } from "./api.js" */
import { createElement } from "./elements.js";
import { formatDecimal, formatInteger, formatTime } from "./format.js";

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
 * @param {LoadSample} sample
 * @returns {string} Empty unless the sample is partial.
 */
export function describeMissingCommittees({ missing_committee_count: count }) {
  return count > 0 ? `without ${count} ${count === 1 ? "committee" : "committees"}` : "";
}

/**
 * @param {HTMLElement} container
 * @param {LoadSample[]} samples Oldest first. The intervals between them are unknown, and stay blank.
 * @param {number} lagMs The unknown time after the last sample.
 * @param {(sample: LoadSample) => number | undefined} getValue Undefined if it is unknown.
 * @param {string} unit
 * @returns {void}
 */
export function renderChart(container, samples, lagMs, getValue, unit) {
  if (samples.length < 2) {
    container.replaceChildren(createElement("p", { className: "muted" }, "Waiting for final blocks."));
    return;
  }
  const width = container.clientWidth;
  /** @type {(index: number) => number} */
  const getOffset = (index) => (Number(samples.at(index)?.start_ms) - Number(samples[0]?.start_ms)) / SAMPLE_MS;
  const sampleWidth = (width - PLOT.left) / (getOffset(-1) + Math.floor(lagMs / SAMPLE_MS));
  const points = samples.flatMap((sample, index) => {
    const value = getValue(sample);
    return value === undefined ? [] : { index, value, startMs: sample.start_ms, note: describeMissingCommittees(sample) };
  });
  const gridStep = computeGridStep(Math.max(0, ...points.map(({ value }) => value)));
  /** @type {(index: number) => number} */
  const getX = (index) => PLOT.left + getOffset(index) * sampleWidth;
  /** @type {(value: number) => number} */
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (gridStep * GRID_INTERVAL_COUNT);

  /** @type {(typeof points)[]} Of adjacent points with the same committees. */
  const runs = [];
  for (const point of points) {
    const previous = runs.at(-1)?.at(-1);
    if (previous?.note === point.note && getOffset(point.index) === getOffset(previous.index) + 1) runs.at(-1)?.push(point);
    else runs.push([point]);
  }
  const series = runs.flatMap((run) => {
    const line = run.map(({ index, value }) => `${getX(index)},${getY(value)}`).join(" ");
    const [startX, endX] = [run[0], run.at(-1)].map((point) => getX(point?.index ?? 0));
    if (run[0]?.note) return createShape("polyline", { class: "series partial", points: line });
    return [
      createShape("polygon", { class: "area", points: `${startX},${PLOT.bottom} ${line} ${endX},${PLOT.bottom}` }),
      createShape("polyline", { class: "series", points: line }),
    ];
  });
  const tooltips = points.map(({ index, value, startMs, note }) =>
    createShape(
      "rect",
      { class: note ? "partial-sample" : "sample", x: getX(index - 0.5), y: PLOT.top, width: sampleWidth, height: PLOT.bottom - PLOT.top },
      createShape("title", {}, `${formatTime(startMs)}: ${formatDecimal(value)} ${unit} ${note}`.trim()),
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
