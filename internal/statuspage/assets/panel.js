// @ts-check
// The network panel of software that knows only the policy.

import { createFigures, createTitle, formatCount } from "./dom.js";

/**
 * @typedef {object} NetworkStatus
 * @property {{sequence: number, min_read_version: number, required: number[]}} installed_policy
 * @property {{keyspace: number, member_count: number, suspect_count: number}[]} keyspaces
 * @property {unknown} [governor]
 */

/**
 * @param {NetworkStatus} network
 * @returns {Node[]}
 */
export function drawNetwork({ installed_policy: policy, keyspaces }) {
  return [createTitle("Network"), createFigures([
    ["Policy", String(policy.sequence), `readers need version ${policy.min_read_version}; writes need v${policy.required.join(" and v")}`],
    ...keyspaces.map(/** @returns {[string, string, string]} */ (space) =>
      [`Servers in v${space.keyspace}`, formatCount(space.member_count), `${formatCount(space.suspect_count)} more are suspected`]),
  ])];
}
