// Line charts and sparklines, as SVG.

import { createHtml, createSvg, formatNumber, formatTime, getElement, updateElement } from "./dom.js";
import { getLastValue, HISTORY_SECONDS } from "./history.js";

/** @import {Point} from "./history.js" */
/** @typedef {{label: string, color: string, points: Point[], isLimit?: boolean}} Series */
/** @typedef {{left: number, right: number, top: number, bottom: number, start: number, end: number, maximum: number, maxJoin: number}} Frame */

const HEIGHT = 150;
const MIN_SPAN_SECONDS = 30;
/** Points further apart, as after a suspended tab, are not joined. An older point is not in the legend. */
const MAX_JOIN_SECONDS = 5;
const axisFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {Series[]} series */
function listKnownPoints(series) {
  return series.flatMap(({ points }) => points.filter(([, value]) => !Number.isNaN(value)));
}

/** @param {Frame} frame @param {number} time */
function scaleTime(frame, time) {
  return frame.left + ((frame.right - frame.left) * (time - frame.start)) / (frame.end - frame.start);
}

/** @param {Frame} frame @param {number} value */
function scaleValue(frame, value) {
  return frame.bottom - ((frame.bottom - frame.top) * value) / frame.maximum;
}

/** @param {Frame} frame @param {Series} series */
function createPath(frame, { color, points, isLimit }) {
  let path = "";
  let previousTime = 0;
  for (const [time, value] of points) {
    if (Number.isNaN(value) || time < frame.start) {
      previousTime = 0;
      continue;
    }
    const position = `${scaleTime(frame, time).toFixed(1)} ${scaleValue(frame, value).toFixed(1)}`;
    path += time - previousTime > frame.maxJoin ? `M${position}h0` : `L${position}`;
    previousTime = time;
  }
  return createSvg("path", { d: path, class: isLimit ? `${color} limit` : color });
}

/**
 * Sets the content of the element `id`. The legend shows the newest values.
 * @param {string} id @param {Series[]} series @param {number} end @param {number} stepSeconds is the time between points.
 */
export function renderChart(id, series, end, stepSeconds = 1) {
  const maxJoin = Math.max(MAX_JOIN_SECONDS, stepSeconds);
  const container = getElement(id);
  const width = container.clientWidth;
  const known = listKnownPoints(series).filter(([time]) => time >= end - HISTORY_SECONDS * stepSeconds);
  const largest = Math.max(4, ...known.map(([, value]) => value * 1.03));
  const magnitude = 10 ** Math.floor(Math.log10(largest / 4));
  const step = ([1, 2, 2.5, 5].find((factor) => 4 * factor * magnitude >= largest) ?? 10) * magnitude;
  const start = Math.min(end - MIN_SPAN_SECONDS * stepSeconds, ...known.map(([time]) => time));
  const maximum = Math.ceil(largest / step) * step;
  const frame = { left: 34, right: width - 2, top: 8, bottom: HEIGHT - 20, start, end, maximum, maxJoin };
  const chart = createSvg("svg", { width, height: HEIGHT, "aria-hidden": "true" });
  for (let value = 0; value <= maximum; value += step) {
    const y = scaleValue(frame, value);
    chart.append(
      createSvg("line", { x1: frame.left, x2: frame.right, y1: y, y2: y }),
      createSvg("text", { x: frame.left - 6, y: y + 3, "text-anchor": "end" }, axisFormat.format(value)),
    );
  }
  const interval = (end - start > 60 * stepSeconds ? 30 : 10) * stepSeconds;
  for (let time = Math.ceil(start / interval) * interval; scaleTime(frame, time) < width - 24; time += interval) {
    chart.append(
      createSvg("text", { x: scaleTime(frame, time), y: HEIGHT - 5, "text-anchor": "middle" }, formatTime(time)),
    );
  }
  chart.append(...series.map((line) => createPath(frame, line)));
  const legend = series.map(({ label, color, points }) => {
    const value = getLastValue(points.filter(([time]) => end - time <= maxJoin));
    return createHtml("span", { class: color }, `${label} `, createHtml("b", {}, formatNumber(value)), " ");
  });
  updateElement(container, chart, createHtml("div", { class: "legend" }, ...legend));
}

/** @param {Series[]} series @param {number} start @param {number} end */
export function createSparkline(series, start, end) {
  const maximum = Math.max(1, ...listKnownPoints(series).map(([, value]) => value));
  const frame = { left: 1, right: 119, top: 2, bottom: 22, start, end, maximum, maxJoin: MAX_JOIN_SECONDS };
  return createSvg(
    "svg",
    { width: 120, height: 24, "aria-hidden": "true" },
    ...series.map((line) => createPath(frame, line)),
  );
}
