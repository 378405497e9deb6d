// @ts-check
// Lookup latency and announces.

import { drawChart } from "./chart.js";
import { createElement, createFigures, createNotice, createTable, createTitle, formatCount, formatDuration } from "./dom.js";

/** @typedef {Record<string, {count: number, p50_seconds: number, p99_seconds: number}>} Latencies by outcome */

/**
 * @typedef {object} Activity
 * @property {{age_seconds: number, lookups: Latencies, backlog_count: number, announced_count: number}[]} intervals
 * @property {Latencies} lookups
 * @property {Record<string, number>} lookup_totals by outcome
 * @property {Record<string, number>} announce_totals by outcome
 * @property {number} peak_backlog_count
 * @property {number} provided_count
 * @property {boolean} is_at_risk
 */

/** The CSS class of each outcome. */
const outcomeStyles = { found: "first", not_found: "second", unavailable: "failing", version_refused: "third" };

/** The share of the last minute's lookups that may be unavailable without a warning. */
const maxUnavailableShare = 0.01;

/**
 * @param {Activity} activity
 * @returns {HTMLElement}
 */
function drawFailureNotice({ intervals }) {
  const recent = intervals.filter((interval) => interval.age_seconds < 60).flatMap(({ lookups }) => Object.entries(lookups));
  /** @type {(entries: typeof recent) => number} */
  const countLookups = (entries) => entries.reduce((sum, [, { count }]) => sum + count, 0);
  const [count, unavailableCount] = [countLookups(recent), countLookups(recent.filter(([outcome]) => outcome === "unavailable"))];
  return createElement("div", {}, unavailableCount > maxUnavailableShare * count &&
    createNotice("degraded", `${formatCount(unavailableCount)} of ${formatCount(count)} lookups in the last minute were unavailable.`));
}

/** @type {(activity: Activity) => {height: number, spanSeconds: number}} */
const getChartSize = (activity) => ({ height: 130, spanSeconds: Math.max(60, activity.intervals[0].age_seconds) });

/**
 * @param {Activity} activity
 * @returns {Node[]}
 */
export function drawLookups(activity) {
  const title = createTitle("Lookup latency", createElement("span", { class: "caption" }, "this peer, last 10 min; dots are the p99 of 5 s"));
  const outcomes = Object.entries(outcomeStyles).filter(([outcome]) => activity.lookup_totals[outcome] > 0);
  if (outcomes.length === 0) return [title, createElement("p", { class: "muted" }, "No lookups.")];
  return [
    title,
    drawFailureNotice(activity),
    createTable(["Outcome", "Lookups", "p50", "p99", "Since start"], outcomes.map(([outcome, style]) => {
      const recent = activity.lookups[outcome];
      return [createElement("span", { class: `key ${style}` }, outcome.replace("_", " ")), formatCount(recent?.count ?? 0),
        ...recent ? [recent.p50_seconds, recent.p99_seconds].map(formatDuration) : ["–", "–"], formatCount(activity.lookup_totals[outcome])];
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
  const peak = Math.max(...counts, ...activity.intervals.map((interval) => interval.announced_count));
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(peak, 10)));
  const top = Math.max(1, Math.ceil(peak / magnitude)) * magnitude;
  return [
    createTitle("Announces", createElement("ul", { class: "legend" }, createElement("li", { class: "second" }, "backlog"), createElement("li", { class: "first" }, "announced in 5 s"))),
    createElement("div", {}, activity.is_at_risk && createNotice("failing", "Records will lapse unless their renewal is confirmed soon.")),
    createFigures([
      ["Provided", formatCount(activity.provided_count), "content ids"],
      ["Backlog", formatCount(counts[counts.length - 1]), "at most, to be confirmed"],
      ["Peak", formatCount(activity.peak_backlog_count), "backlog since the start"],
      ["Stored", formatCount(Math.max(activity.provided_count - counts[counts.length - 1], 0)), "at least, of those provided"],
      ["Unconfirmed", formatCount(activity.announce_totals.unconfirmed ?? 0), "at first, and retried"],
    ]),
    drawChart({
      ...getChartSize(activity),
      description: "Announce backlog over time",
      ticks: [0, top / 2, top],
      formatValue: new Intl.NumberFormat("en-US", { notation: "compact" }).format,
      series: [
        { style: "second", shape: "area", points: activity.intervals.map((interval) => [interval.age_seconds, interval.backlog_count]) },
        { style: "first", shape: "dots", points: activity.intervals.filter((interval) => interval.announced_count > 0).map((interval) => [interval.age_seconds, interval.announced_count]) },
      ],
    }),
  ];
}
