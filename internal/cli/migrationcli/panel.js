// @ts-check
// The network panel of the new software. It is served beside the files of
// internal/statuspage/assets, in place of their panel.js.

import { drawChart } from "./chart.js";
import { createElement, createFigures, createNotice, createTable, createTitle, formatCount, formatDuration, formatShare } from "./dom.js";

/** @typedef {{phase: string, threshold: number, elapsed_seconds: number, dwell_seconds: number}} Gate */
/** @typedef {{age_seconds: number, phase: string, server_share: number, client_share: number}} Point */

/**
 * The JSON of migration.Status.
 * @typedef {object} Migration
 * @property {string} phase
 * @property {string} [pending_phase]
 * @property {boolean} held
 * @property {number} adoption
 * @property {number} step_back_adoption
 * @property {boolean} reading_valid
 * @property {number} server_share
 * @property {number} server_count
 * @property {number} upgraded_server_count
 * @property {number} unknown_server_count
 * @property {number | null} client_share
 * @property {number} client_count
 * @property {Gate | null} next_gate
 * @property {Gate | null} step_back_gate
 * @property {{version: number, required: boolean, complete: boolean, complete_in_seconds?: number}[]} keyspaces
 * @property {Record<string, number>} thresholds by phase
 * @property {Point[]} timeline
 * @property {{resume_needed: boolean, description: string} | null} v1_writes_stopped
 * @property {Pass | null} sample
 * @property {Pass | null} [fill_check]
 * @property {string} waiting_for
 */

/** @typedef {{governor?: Migration, keyspaces: {keyspace: number, member_count: number, suspect_count: number}[]}} NetworkStatus */

const phases = ["serve-both", "prefer-new", "new-only"];

/**
 * @param {Migration} migration
 * @returns {HTMLElement}
 */
function drawBlocker(migration) {
  const { waiting_for: reason, held, next_gate: nextGate, reading_valid: isValid } = migration;
  const health = isBelowGate(migration) && !held ? "failing" : isBelowGate(migration, migration.adoption) || !isValid ? "degraded" : nextGate || held ? "second" : "healthy";
  return createNotice(health, createElement("strong", {}, "Waiting for "), reason);
}

/**
 * By default this compares the highest estimate, which decides a step back.
 * @type {(migration: Migration, adoption?: number) => boolean}
 */
const isBelowGate = ({ step_back_gate: gate, step_back_adoption: highest }, adoption = highest) => gate !== null && adoption < gate.threshold - 1e-9;

/**
 * @param {Migration} migration
 * @returns {string}
 */
function describeGates(migration) {
  const { next_gate: next, step_back_gate: stepBack } = migration;
  if (stepBack && isBelowGate(migration)) return `below the step-back gate of ${formatShare(stepBack.threshold)}`;
  return [
    next && `needs ${formatShare(next.threshold)} for ${formatDuration(next.dwell_seconds)}`,
    stepBack && `${isBelowGate(migration, migration.adoption) ? "may be below the step-back gate of" : "steps back below"} ${formatShare(stepBack.threshold)}`,
    formatShare(migration.step_back_adoption) !== formatShare(migration.adoption) && stepBack && `${formatShare(migration.step_back_adoption)} counting the silent`,
  ].filter(Boolean).join("; ");
}

/**
 * @param {Migration} migration
 * @returns {string}
 */
function describeServers({ server_count: count, upgraded_server_count: upgradedCount, unknown_server_count: silentCount }) {
  if (!silentCount) return `${formatCount(upgradedCount)} of ${formatCount(count)} upgraded`;
  return `${formatCount(upgradedCount)} upgraded, ${formatCount(count - upgradedCount - silentCount)} old, ${formatCount(silentCount)} silent`;
}

/**
 * @param {Migration} migration
 * @param {NetworkStatus["keyspaces"]} counts
 * @returns {HTMLElement}
 */
function drawSummary(migration, counts) {
  const { v1_writes_stopped: stopped } = migration;
  return createElement("div", {},
    createTitle("Migration phase", migration.held && createElement("span", { class: "badge degraded" }, "held")),
    createElement("ol", { class: "steps" }, ...phases.map((phase) =>
      createElement("li", phase === migration.phase ? { "aria-current": "step" } : { class: phase === migration.pending_phase ? "pending" : "" }, phase))),
    drawBlocker(migration),
    !!stopped && (stopped.resume_needed || migration.phase !== "new-only") &&
      createNotice(stopped.resume_needed ? "failing" : "second", createElement("strong", {}, "v1 writes are "), stopped.description),
    createFigures([
      ["Adoption", formatShare(migration.adoption), describeGates(migration)],
      ["Servers", formatShare(migration.server_share), describeServers(migration)],
      ["Clients", migration.client_share === null ? "none" : formatShare(migration.client_share), `${formatCount(migration.client_count)} online`],
    ]),
    createTable(["Keyspace", "Servers", "Suspected", "Writes", "Complete"], migration.keyspaces.map((space) => {
      const count = counts.find(({ keyspace }) => keyspace === space.version);
      const incomplete = space.complete_in_seconds === undefined ? "no" :
        space.complete_in_seconds === 0 ? "after a pass" : `in ${formatDuration(space.complete_in_seconds)}`;
      return [`v${space.version}`, formatCount(count?.member_count ?? 0), formatCount(count?.suspect_count ?? 0),
        space.required ? "required" : "not required", space.complete ? "yes" : incomplete];
    })),
    drawPass(migration.sample, "v1", "v2"),
    drawPass(migration.fill_check, "v2", "v1"));
}

/**
 * @typedef {object} Pass
 * @property {number} done_share
 * @property {number} checked_count
 * @property {number} missing_share
 * @property {{id: string, missing_count: number}[]} blocking_providers
 */

/**
 * @param {Pass | null | undefined} pass
 * @param {string} scanned the keyspace that it reads
 * @param {string} lacking the keyspace that it proves complete
 * @returns {HTMLElement | false}
 */
function drawPass(pass, scanned, lacking) {
  return !!pass && createElement("div", {},
    createNotice(pass.blocking_providers.length > 0 ? "degraded" : pass.done_share === 1 ? "healthy" : "second",
      `${lacking} lacks ${(100 * pass.missing_share).toFixed(4)}% of ${formatCount(pass.checked_count)} records in the first ${formatShare(pass.done_share)} of a pass over ${scanned}`),
    pass.blocking_providers.length > 0 &&
      createTable(["Blocking provider", "Missing"], pass.blocking_providers.slice(0, 5).map(({ id, missing_count: count }) => [createElement("span", { class: "breakable" }, id), formatCount(count)])));
}

/**
 * @param {Migration} migration
 * @returns {HTMLElement}
 */
function drawAdoption({ timeline, thresholds, client_share: clientShare }) {
  /** @type {(getShare: (point: Point) => number) => [number, number][]} */
  const selectPoints = (getShare) => timeline.map((point) => [point.age_seconds, getShare(point)]);
  const legend = createElement("ul", { class: "legend" },
    ...Object.entries({ adoption: "first", servers: "second", clients: "third" }).map(([name, style]) => createElement("li", { class: style }, name)));
  return createElement("div", {}, createTitle("Adoption over time", legend), drawChart({
    description: "Adoption over time, with the gate of each phase",
    height: 262,
    spanSeconds: Math.max(10, timeline[0]?.age_seconds ?? 0),
    ticks: [0, 0.25, 0.5, 0.75, 1],
    formatValue: formatShare,
    thresholds: Object.entries(thresholds).map(([phase, threshold]) => [threshold, `${phase} gate, ${formatShare(threshold)}`]),
    events: timeline.filter((point, index) => point.phase !== timeline[index - 1]?.phase).map((point) => [point.age_seconds, point.phase]),
    series: [
      { style: "second thin", shape: "steps", points: selectPoints((point) => point.server_share) },
      { style: "third thin", shape: "steps", points: clientShare === null ? [] : selectPoints((point) => point.client_share) },
      { style: "first", shape: "area", points: selectPoints((point) => Math.min(point.server_share, point.client_share)) },
    ],
  }));
}

/**
 * @param {NetworkStatus} network
 * @returns {Node[]}
 */
export function drawNetwork({ governor, keyspaces }) {
  if (!governor) {
    return [createTitle("Migration phase"), createNotice("degraded", "The leading coordinator runs wayfern-v1, which does not change phases. Upgrade the coordinators.")];
  }
  return [createElement("div", { class: "columns" }, drawSummary(governor, keyspaces), drawAdoption(governor))];
}
