// @ts-check
// The map of replica and coverage health.

import { createElement, createNotice } from "./dom.js";

/**
 * @typedef {object} Cell
 * @property {string} prefix
 * @property {number} replica_count
 * @property {number} live_count
 * @property {number} [full_count]
 * @property {number} authoritative_count
 * @property {string} replicas
 * @property {string} coverage
 */

const axisLabelCount = 8;

/**
 * @param {string} label
 * @param {Cell[]} cells
 * @param {"replicas" | "coverage"} property
 * @param {boolean} isRequired
 * @param {string} consequence what a failing range cannot do
 * @returns {HTMLElement[]}
 */
function drawRow(label, cells, property, isRequired, consequence) {
  /** @type {(health: string) => number} */
  const countCells = (health) => cells.filter((cell) => cell[property] === health).length;
  let summary = "all ranges healthy";
  if (!isRequired) summary = "not required in this phase";
  else if (countCells("failing") > 0) summary = `${countCells("failing")} of ${cells.length} ${consequence}`;
  else if (countCells("degraded") > 0) summary = `${countCells("degraded")} of ${cells.length} ranges degraded`;
  return [
    createElement("span", {}, label),
    createElement("div", { class: "cells", role: "img", "aria-label": `${label}: ${summary}` }, ...cells.map((cell) => createElement("span", {
      class: isRequired ? cell[property] : "neutral",
      title: `Prefix ${cell.prefix}: ${cell.live_count} of ${cell.replica_count} replicas answer, ${cell.full_count ?? 0} are full, ${cell.authoritative_count} can prove absence`,
    }))),
    createElement("span", { class: "muted" }, summary),
  ];
}

/**
 * @param {{keyspaces: {keyspace: number, is_required: boolean, cells: Cell[]}[], is_stale: boolean}} survey
 * @returns {Node[]}
 */
export function drawSurvey(survey) {
  const labels = Array.from({ length: axisLabelCount }, (_, index) => `${index.toString(2).padStart(Math.log2(axisLabelCount), "0")}…`);
  return [
    ...survey.is_stale ? [createNotice("degraded", "No leading coordinator answers, so these are the last known replica sets.")] : [],
    ...survey.keyspaces.map(({ keyspace, is_required: isRequired, cells }, index) => createElement("div", { class: "map" },
      ...drawRow(`v${keyspace} replicas`, cells, "replicas", isRequired, "cannot confirm writes"),
      ...drawRow(`v${keyspace} coverage`, cells, "coverage", isRequired, "cannot prove absence"),
      index === survey.keyspaces.length - 1 && createElement("div", { class: "axis" }, ...labels.map((label) => createElement("span", {}, label))))),
    createElement("p", { class: "caption" }, "One key is sampled in each range, so a large network can have faults between them. Replicas: servers that answer and have room. Coverage: those that can prove absence."),
  ];
}
