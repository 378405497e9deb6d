// @ts-check
// Lookup latency and the announce backlog.

import { drawChart } from "./chart.js";
import { createElement, createFigures, createNotice, createTable, createTitle, formatCount, formatDuration } from "./dom.js";

/** @typedef {Record<string, {count: number, p50_seconds: number, p99_seconds: number}>} Latencies by outcome */

/**
 * @typedef {object} Activity
 * @property {{age_seconds: number, lookups: Latencies, backlog_count: number}[]} intervals
 * @property {Latencies} lookups
 * @property {number} provided_count
 * @property {boolean} is_at_risk
 */

/** The CSS class of each outcome. */
const outcomeStyles = { found: "first", not_found: "second", unavailable: "failing", version_refused: "third" };

/** @type {(activity: Activity) => {width: number, height: number, spanSeconds: number}} */
const getChartSize = (activity) => ({ width: 520, height: 130, spanSeconds: Math.max(60, activity.intervals[0].age_seconds) });

/**
 * @param {Activity} activity
 * @returns {Node[]}
 */
export function drawLookups(activity) {
  const title = createTitle("Lookup latency", createElement("span", { class: "caption" }, "this peer, last 10 min; dots are the p99 of 5 s"));
  const outcomes = Object.entries(outcomeStyles).filter(([outcome]) => outcome in activity.lookups);
  if (outcomes.length === 0) return [title, createElement("p", { class: "muted" }, "No lookups.")];
  return [
    title,
    createTable(["Outcome", "Lookups", "p50", "p99"], outcomes.map(([outcome, style]) => {
      const { count, p50_seconds: median, p99_seconds: tail } = activity.lookups[outcome];
      return [createElement("span", { class: `key ${style}` }, outcome.replace("_", " ")), formatCount(count), formatDuration(median), formatDuration(tail)];
    })),
    drawChart({
      ...getChartSize(activity),
      description: "99th percentile of the lookup latency over time",
      isLogarithmic: true,
      ticks: [0.0001, 0.001, 0.01, 0.1, 1, 10],
      formatValue: formatDuration,
      series: outcomes.map(([outcome, style]) => ({
        style,
        shape: "dots",
        points: activity.intervals.filter(({ lookups }) => outcome in lookups).map((interval) => [interval.age_seconds, interval.lookups[outcome].p99_seconds]),
      })),
    }),
  ];
}

/**
 * @param {Activity} activity
 * @returns {Node[]}
 */
export function drawAnnounces(activity) {
  const counts = activity.intervals.map((interval) => interval.backlog_count);
  const peak = Math.max(...counts);
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(peak, 10)));
  const top = Math.max(1, Math.ceil(peak / magnitude)) * magnitude;
  return [
    createTitle("Announce backlog", createElement("span", { class: "caption" }, "this peer, last 10 min")),
    ...activity.is_at_risk ? [createNotice("failing", "Records will lapse unless their renewal is confirmed soon.")] : [],
    createFigures([
      ["Provided", formatCount(activity.provided_count), "content ids"],
      ["Backlog", formatCount(counts[counts.length - 1]), "at most, to be confirmed"],
      ["Peak", formatCount(peak), "of the backlog"],
    ]),
    drawChart({
      ...getChartSize(activity),
      description: "Announce backlog over time",
      ticks: [0, top / 2, top],
      formatValue: new Intl.NumberFormat("en-US", { notation: "compact" }).format,
      series: [{ style: "second", shape: "area", points: activity.intervals.map((interval) => [interval.age_seconds, interval.backlog_count]) }],
    }),
  ];
}
