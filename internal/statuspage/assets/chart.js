// @ts-check
// Charts of values over time.

import { createShape, formatDuration } from "./dom.js";

/** @typedef {[ageSeconds: number, value: number]} Point */

/**
 * @typedef {object} Series
 * @property {Point[]} points oldest first
 * @property {string} style CSS classes
 * @property {"steps" | "area" | "dots"} shape
 */

/**
 * @typedef {object} Chart
 * @property {string} description for screen readers
 * @property {number} height
 * @property {number} spanSeconds
 * @property {number[]} ticks ascending; the first and the last bound the axis
 * @property {(value: number) => string} formatValue
 * @property {Series[]} series
 * @property {boolean} [isLogarithmic]
 * @property {[value: number, label: string][]} [thresholds]
 * @property {[ageSeconds: number, label: string][]} [events] oldest first
 */

const margin = { top: 10, right: 6, bottom: 20, left: 48 };
/** The width of a character of a label, which decides whether it fits. */
const characterWidth = 6.5;
/** The width of a chart that has not been measured. */
const defaultWidth = 520;
/**
 * The rendered widths by description. A chart is drawn in pixels, so that its labels keep their size.
 * @type {Map<string | null, number>}
 */
const widths = new Map();

/**
 * @param {Element} panel
 * @returns {boolean} whether a chart of panel must be drawn again for its width
 */
export function measureCharts(panel) {
  const resized = [...panel.querySelectorAll(".chart")].filter((chart) => chart.clientWidth > 0 && chart.clientWidth !== widths.get(chart.ariaLabel));
  for (const chart of resized) widths.set(chart.ariaLabel, chart.clientWidth);
  return resized.length > 0;
}

/**
 * @param {Series} series
 * @param {(ageSeconds: number) => number} getX
 * @param {(value: number) => number} getY
 * @returns {SVGElement[]}
 */
function drawSeries({ points, style, shape }, getX, getY) {
  if (points.length === 0) return [];
  if (shape === "dots") {
    return [createShape("path", { class: `series dots ${style}`, d: points.map(([age, value]) => `M${getX(age)},${getY(value)}h0`).join("") })];
  }
  const left = getX(points[0][0]);
  const outline = `M${left},${getY(points[0][1])}${points.map(([age, value]) => `H${getX(age)}V${getY(value)}`).join("")}H${getX(0)}`;
  const line = createShape("path", { class: `series ${style}`, d: outline });
  return shape === "area" ? [createShape("path", { class: `area ${style}`, d: `${outline}V${getY(0)}H${left}Z` }), line] : [line];
}

/**
 * @param {Chart} chart
 * @returns {SVGElement}
 */
export function drawChart(chart) {
  const { height, spanSeconds, ticks, events = [], thresholds = [] } = chart;
  const width = widths.get(chart.description) ?? defaultWidth;
  const right = width - margin.right;
  const bottom = height - margin.bottom;
  /** @type {(value: number) => number} */
  const scale = chart.isLogarithmic ? Math.log : Number;
  const [low, high] = [scale(ticks[0]), scale(ticks[ticks.length - 1])];
  /** @type {(ageSeconds: number) => number} */
  const getX = (ageSeconds) => right - (right - margin.left) * Math.min(1, ageSeconds / spanSeconds);
  /** @type {(value: number) => number} */
  const getY = (value) => bottom - (bottom - margin.top) * Math.min(1, Math.max(0, (scale(value) - low) / (high - low)));
  /** @type {(value: number, style: string) => SVGElement} */
  const drawLevel = (value, style) => createShape("path", { class: style, d: `M${margin.left},${getY(value)}H${right}` });

  return createShape("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": chart.description },
    ...ticks.flatMap((tick) => [
      drawLevel(tick, "grid"),
      createShape("text", { x: margin.left - 6, y: getY(tick) + 4, "text-anchor": "end" }, chart.formatValue(tick)),
    ]),
    ...["end", "middle", "start"].map((anchor, index) => {
      const age = spanSeconds * index / 2;
      return createShape("text", { x: getX(age), y: height - 4, "text-anchor": anchor }, age === 0 ? "now" : `${formatDuration(age)} ago`);
    }),
    ...chart.series.flatMap((series) => drawSeries(series, getX, getY)),
    ...events.flatMap(([age, label], index) => [
      createShape("path", { class: "threshold", d: `M${getX(age)},${margin.top}V${bottom}` }),
      getX(events[index + 1]?.[0] ?? 0) - getX(age) > label.length * characterWidth + 5 &&
        createShape("text", { class: "label", x: getX(age) + 5, y: bottom - 6 }, label),
    ]),
    ...thresholds.flatMap(([value, label]) => [
      drawLevel(value, "threshold"),
      createShape("text", { class: "label", x: margin.left + 5, y: getY(value) + 13 }, label),
    ]));
}
