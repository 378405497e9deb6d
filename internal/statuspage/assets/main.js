// @ts-check
// Assigns the endpoints of this process to the panels, and sums them up in the header.

import { drawAnnounces, drawLookups } from "./activity.js";
import { createElement, createNotice, patchChildren } from "./dom.js";
import { drawCoordinators, drawServers, serverPaths } from "./members.js";
import { drawNetwork } from "./panel.js";
import { getPanel, startPolling } from "./poll.js";
import { drawSurvey } from "./survey.js";

/**
 * @typedef {object} Status
 * @property {string} role
 * @property {number} version
 * @property {number} pid
 * @property {string} peer_id
 * @property {string} address
 * @property {boolean} is_ready
 * @property {boolean} [is_leader]
 * @property {string[]} [unready_reasons]
 * @property {string[]} [warnings]
 * @property {{min_read_version: number}} [policy]
 * @property {{revision: number, overrides?: string[]}} [configuration]
 */

/** The process and the version that served this page's scripts. */
let servingProcess = "";

/** @type {(status: Status) => boolean} */
const isRefused = (status) => status.version < (status.policy?.min_read_version ?? 0);

/**
 * @param {Status} status
 * @returns {Node[]}
 */
function drawProcess(status) {
  const process = `${status.pid} ${status.version}`;
  if ((servingProcess ||= process) !== process) location.reload(); // another binary has other scripts
  getPanel("lookups").hidden = getPanel("announces").hidden = status.role === "coordinator";
  const [health, label] = isRefused(status) ? ["failing", "lookups refused"] : status.is_ready ? ["healthy", "ready"] : ["failing", "not ready"];
  return [
    createElement("span", { class: "muted" }, status.peer_id),
    createElement("span", {}, `${status.is_leader ? "leading " : ""}${status.role} at ${status.address}, version ${status.version}`),
    createElement("span", { class: `badge ${health}` }, label),
  ];
}

/**
 * @param {Status} status
 * @returns {Node[]}
 */
function drawReadiness(status) {
  const overrides = status.configuration?.overrides ?? [];
  return [
    ...[...status.unready_reasons ?? [], ...status.warnings ?? []].map((reason) => createNotice("degraded", reason)),
    ...overrides.length > 0 ? [createNotice("second", `Revision ${status.configuration?.revision} of the network's configuration overrides this process's network file; wayfern status lists the differences.`)] : [],
  ];
}

/** Shows the worst state on the page, so that no fault hides below the first screen. */
function drawVerdict() {
  const isUnreachable = getPanel("readiness").classList.contains("outdated");
  document.body.classList.toggle("unreachable", isUnreachable);
  /** @type {[isMet: unknown, health: string, label: string][]} */
  const verdicts = [
    [document.hidden, "neutral", "paused"], // a hidden tab does not poll, and only its title shows
    [isUnreachable, "failing", "stale"],
    [document.querySelector(".notice.failing, .cells .failing, #process .failing"), "failing", "faults"],
    [document.querySelector(".notice.degraded"), "degraded", "warnings"],
    [document.querySelector(".placeholder"), "neutral", "checking"],
  ];
  const [, health, label] = verdicts.find(([isMet]) => isMet) ?? [true, "healthy", "no faults"];
  patchChildren(getPanel("verdict"), [createElement("span", { class: `badge ${health}` }, label)]);
  document.title = `Wayfern: ${label}`;
}

// The process answers the first and the last from memory. The others may wait for a dead coordinator or server.
startPolling({ paths: ["api/v1/status"], staleSeconds: 6, panels: { readiness: drawReadiness, process: drawProcess }, onChange: drawVerdict });
startPolling({ paths: ["api/v1/network"], staleSeconds: 12, panels: { network: drawNetwork }, onChange: drawVerdict });
startPolling({ paths: ["api/v1/network/coordinators"], staleSeconds: 12, panels: { coordinators: drawCoordinators }, onChange: drawVerdict });
startPolling({ paths: serverPaths, staleSeconds: 12, panels: { servers: drawServers }, onChange: drawVerdict });
startPolling({ paths: ["api/v1/survey"], staleSeconds: 25, panels: { survey: drawSurvey }, onChange: drawVerdict });
startPolling({ paths: ["api/v1/activity"], staleSeconds: 6, panels: { lookups: drawLookups, announces: drawAnnounces }, onChange: drawVerdict });
