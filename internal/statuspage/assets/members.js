// @ts-check
// Notices that name the coordinators and servers that are missing.

import { createElement, createNotice, formatCount, formatDuration } from "./dom.js";

/**
 * @typedef {object} ServerList
 * @property {Record<string, number>} counts by state
 * @property {number} unreplaced_count
 * @property {{id: string, address: string, state: string, age_seconds: number}[]} servers
 */

const maxNamedCount = 6;
/** Ordinary churn keeps less than this share of a large network silent. */
const maxSilentShare = 0.01;
/** A network that has shrunk by less than this share has lost few replicas of any key. */
const maxUnreplacedShare = 0.05;

/** The arguments of drawServers. */
export const serverPaths = ["suspected", "silent", "lost"].map((state) => `api/v1/network/servers?state=${state}&limit=${maxNamedCount}`);

/** @type {(health: string, summary: string, names: string[]) => HTMLElement} */
const createListNotice = (health, summary, names) =>
  createNotice(health, summary, ...names.map((name) => createElement("span", { class: "name" }, name)));

/**
 * @param {{coordinators: {endpoint: string, state: string}[]}} list
 * @returns {Node[]}
 */
export function drawCoordinators({ coordinators }) {
  const missing = coordinators.filter(({ state }) => state !== "leader" && state !== "follower");
  if (missing.length === 0) return [];
  const spareCount = Math.ceil(coordinators.length / 2) - 1 - missing.length;
  const consequence = spareCount < 0 ? "Without a majority, absent content is UNAVAILABLE." :
    spareCount === 0 ? "One more would cost the majority." : `The majority survives ${spareCount} more.`;
  const downCount = missing.filter(({ state }) => state === "unreachable").length;
  const condition = downCount === missing.length ? "down" : downCount === 0 ? "not ready" : "down or not ready";
  return [createListNotice(spareCount < 0 ? "failing" : "degraded", `${missing.length} of ${coordinators.length} coordinators ${condition}. ${consequence}`,
    missing.map(({ endpoint, state }) => `${endpoint}, ${state}`))];
}

/**
 * @param {ServerList} suspected
 * @param {ServerList} silent
 * @param {ServerList} lost
 * @returns {Node[]}
 */
export function drawServers(suspected, silent, lost) {
  const listedCount = silent.counts.active + silent.counts.silent;
  /** @type {[ServerList, state: string, health: string, description: string][]} */
  const notices = [
    [suspected, "suspected", "failing", "removed in a suspected split. Heal it, or run wayfern membership declare-crashed."],
    [silent, "silent", silent.counts.silent > maxSilentShare * listedCount ? "degraded" : "second",
      3 * silent.counts.silent > 2 * listedCount ? "silent. Coordinators remove none while over two thirds are: restart them, repair the network, or add servers." : "silent."],
    [lost, "lost", lost.unreplaced_count > maxUnreplacedShare * listedCount ? "degraded" : "second",
      `stopped or lost in the last hour, and ${formatCount(lost.unreplaced_count)} not replaced.`],
  ];
  // Each state keeps its element, so that a new notice does not take the selection of another.
  return notices.map(([{ counts, servers }, state, health, description]) =>
    createElement("div", {}, counts[state] > 0 && createListNotice(health, `${formatCount(counts[state])} ${counts[state] === 1 ? "server" : "servers"} ${description}`, [
      ...servers.map(({ id, address, age_seconds: age }) => `${id}@${address}, ${formatDuration(Math.round(age))} ago`),
      ...counts[state] > servers.length ? [`and ${formatCount(counts[state] - servers.length)} more: wayfern membership list --${state}`] : [],
    ])));
}
