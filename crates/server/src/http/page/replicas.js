// The members, by region and failure group, as this replica sees them.

import { createElement, createLegendEntry, setContent } from "./dom.js";
import { compareNames, formatDuration } from "./format.js";

/** Well above a wide-area round trip. */
const LAGGING_MS = 2000;
/** In a larger cluster, each replica shows only its name. */
const MAX_LABELED_COUNT = 30;

const STATE_LABELS = { reachable: "Reachable", unprobed: "Not probed", lagging: "Lagging", unreachable: "Unreachable" };

function getState(member) {
  if (member.is_reachable === false) return "unreachable";
  if (member.lag_ms >= LAGGING_MS) return "lagging";
  return member.is_reachable ? "reachable" : "unprobed";
}

function groupByField(members, field) {
  const groups = [...Map.groupBy(members, (member) => member[field])];
  return groups.sort(([left], [right]) => compareNames(left, right));
}

function createReplica(member, status) {
  const state = getState(member);
  const isLocal = member.name === status.name;
  const lag = formatDuration(member.lag_ms);
  const description = `${member.name}${isLocal ? " (this replica)" : ""}: ${STATE_LABELS[state]}, lag ${lag}`;
  const attributes = { class: `replica ${state}${isLocal ? " local" : ""}`, "data-name": member.name };
  if (status.members.length > MAX_LABELED_COUNT) {
    const label = state === "lagging" ? `${member.name} · ${lag}` : member.name;
    return createElement("li", { ...attributes, "aria-label": description }, label);
  }
  const detail = isLocal ? "this replica" : state === "unreachable" ? "unreachable" : lag;
  return createElement("li", attributes, createElement("b", {}, member.name), createElement("span", {}, detail));
}

/** Returns the regions of which no member is reachable, and the unreachable members of the others. */
export function listUnreachable({ members }) {
  const isUnreachable = (member) => member.is_reachable === false;
  const regions = groupByField(members, "region").flatMap(([name, group]) => (group.every(isUnreachable) ? [name] : []));
  const replicas = members.filter((member) => isUnreachable(member) && !regions.includes(member.region));
  return { regions, replicas: replicas.map(({ name }) => name) };
}

function createRegion([region, members], status) {
  const isCompact = status.members.length > MAX_LABELED_COUNT;
  const lag = formatDuration(Math.max(...members.map((member) => member.lag_ms)));
  const reachableCount = members.filter((member) => member.is_reachable).length;
  const groups = groupByField(members, "failure_group").flatMap(([failureGroup, groupMembers]) => [
    createElement("span", "group-name", failureGroup),
    createElement(
      "ul",
      isCompact ? "compact" : "labeled",
      groupMembers.map((member) => createReplica(member, status)),
    ),
  ]);
  return createElement(
    "div",
    "region",
    createElement(
      "h3",
      {},
      region,
      createElement("span", {}, `${reachableCount} of ${members.length} reachable`, reachableCount ? ` · lag ${lag}` : ""),
    ),
    createElement("div", "groups", groups),
  );
}

export function renderReplicas(status) {
  const membersByState = Map.groupBy(status.members, getState);
  const legend = Object.entries(STATE_LABELS)
    .filter(([state]) => membersByState.has(state))
    .map(([state, label]) => createLegendEntry(state, label, membersByState.get(state).length));
  setContent("replica-legend", legend);
  setContent(
    "regions",
    groupByField(status.members, "region").map((entry) => createRegion(entry, status)),
  );
}
