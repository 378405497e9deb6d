// @ts-check
// Polls the API of this process. Each panel fails and recovers by itself.

import { drawAnnounces, drawLookups } from "./activity.js";
import { createElement, createNotice } from "./dom.js";
import { drawNetwork } from "./panel.js";
import { drawSurvey } from "./survey.js";

/**
 * @typedef {object} Status
 * @property {string} role
 * @property {number} version
 * @property {string} peer_id
 * @property {string} address
 * @property {boolean} is_ready
 * @property {boolean} [is_leader]
 * @property {string[]} [unready_reasons]
 */

const pollMilliseconds = 2000;
/** Above the longest wait of the endpoints, which may try every coordinator. */
const timeoutMilliseconds = 50_000;

/** @type {(id: string) => HTMLElement} */
const getPanel = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Keeps the last content of a panel, dimmed, below the error.
 * @param {HTMLElement} panel
 * @param {string} message
 */
function showError(panel, message) {
  if (panel.classList.contains("outdated")) panel.firstElementChild?.remove();
  panel.classList.add("outdated");
  panel.prepend(createNotice("failing", message));
}

/**
 * Redraws panels, by element id, with each response of path while the page is visible.
 * @template T
 * @param {string} path
 * @param {Record<string, (response: T) => Node[]>} panels
 * @returns {Promise<never>}
 */
async function pollEndpoint(path, panels) {
  for (let isFirst = true; ; isFirst = false) {
    if (isFirst || !document.hidden) {
      try {
        const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMilliseconds) });
        const body = await response.json();
        if (!response.ok) throw new Error(body.error);
        for (const [id, drawPanel] of Object.entries(panels)) {
          getPanel(id).replaceChildren(...drawPanel(body));
          getPanel(id).classList.remove("outdated");
        }
      } catch (error) {
        for (const id of Object.keys(panels)) showError(getPanel(id), `Not updated: ${error instanceof Error ? error.message : error}`);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, pollMilliseconds));
  }
}

/**
 * @param {Status} status
 * @returns {Node[]}
 */
function drawProcess(status) {
  getPanel("lookups").hidden = getPanel("announces").hidden = status.role === "coordinator";
  return [
    createElement("span", { class: "muted" }, status.peer_id),
    createElement("span", {}, `${status.is_leader ? "leading " : ""}${status.role} at ${status.address}, version ${status.version}`),
    createElement("span", { class: `badge ${status.is_ready ? "healthy" : "failing"}` }, status.is_ready ? "ready" : "not ready"),
  ];
}

/** @type {(status: Status) => Node[]} */
const drawReadiness = (status) => (status.unready_reasons ?? []).map((reason) => createNotice("degraded", reason));

pollEndpoint("api/v1/status", { process: drawProcess, readiness: drawReadiness });
pollEndpoint("api/v1/network", { network: drawNetwork });
pollEndpoint("api/v1/survey", { survey: drawSurvey });
pollEndpoint("api/v1/activity", { lookups: drawLookups, announces: drawAnnounces });
