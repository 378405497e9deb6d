// @ts-check
// Keeps panels current, or marks them as outdated. Each source fails and recovers by itself.

import { measureCharts } from "./chart.js";
import { createNotice, formatDuration, patchChildren } from "./dom.js";

/**
 * @typedef {object} Source
 * @property {string[]} paths
 * @property {number} staleSeconds how long a request may wait before the panels count as outdated
 * @property {Record<string, (...responses: any[]) => Node[]>} panels by element id
 * @property {() => void} onChange
 */

const pollMilliseconds = 2000;
/** Above the longest wait of the endpoints, which may try every coordinator. */
const timeoutMilliseconds = 50_000;

/** @type {(id: string) => HTMLElement} */
export const getPanel = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Keeps the last content of a panel, dimmed, below the error.
 * @param {HTMLElement} panel
 * @param {string} message
 */
function showError(panel, message) {
  const notice = createNotice("failing error", `Not updated: ${message}`);
  if (panel.classList.contains("outdated")) patchChildren(/** @type {Element} */ (panel.firstElementChild), [...notice.childNodes]);
  else panel.prepend(notice);
  panel.classList.add("outdated");
}

/**
 * @param {HTMLElement} panel
 * @param {() => Node[]} draw
 */
function showContent(panel, draw) {
  if (panel.classList.contains("outdated")) panel.firstElementChild?.remove();
  panel.classList.remove("outdated");
  patchChildren(panel, draw());
  if (measureCharts(panel)) patchChildren(panel, draw());
}

/**
 * @param {string} path
 * @returns {Promise<unknown>}
 */
async function fetchJSON(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMilliseconds) }).catch(() => {
    throw new Error("this process does not answer");
  });
  if (response.ok) return response.json();
  throw new Error((await response.json().catch(() => ({}))).error ?? `HTTP status ${response.status}`);
}

/**
 * Waits until the next poll is due and the page is visible.
 * @param {() => void} onPause runs if it is hidden
 * @returns {Promise<void>}
 */
async function waitForNextPoll(onPause) {
  await new Promise((resolve) => setTimeout(resolve, pollMilliseconds));
  if (!document.hidden) return;
  onPause();
  await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

/**
 * @param {Source} source
 * @returns {Promise<never>}
 */
export async function startPolling({ paths, staleSeconds, panels, onChange }) {
  /** @type {(message: string) => void} */
  const markOutdated = (message) => {
    for (const id of Object.keys(panels)) showError(getPanel(id), message);
    onChange();
  };
  for (let updateTime = Date.now(), hasFailed = false; ; await waitForNextPoll(onChange)) {
    // The time for which a hidden tab did not poll is no delay of the process.
    updateTime = Math.max(updateTime, Date.now() - pollMilliseconds);
    const watchdog = setInterval(() => {
      const ageSeconds = (Date.now() - updateTime) / 1000;
      if (ageSeconds > staleSeconds && !hasFailed) markOutdated(`no answer for ${formatDuration(Math.round(ageSeconds))}`);
    }, 1000);
    try {
      const responses = await Promise.all(paths.map(fetchJSON));
      for (const [id, drawPanel] of Object.entries(panels)) showContent(getPanel(id), () => drawPanel(...responses));
      [updateTime, hasFailed] = [Date.now(), false];
      onChange();
    } catch (error) {
      hasFailed = true;
      markOutdated(error instanceof Error ? error.message : String(error));
    }
    clearInterval(watchdog);
  }
}
