// The members, by region and failure group, as this replica sees them.

import { createElement, createLegendEntry, setContent } from "./dom.js";
import { compareNames, formatDuration, formatQuantity } from "./format.js";

/** Well above a wide-area round trip. */
const LAGGING_MS = 2000;
/** In a larger cluster, each replica is a square whose tooltip has its name. */
const MAX_LABELED_COUNT = 30;
const MAX_LISTED_NAME_COUNT = 4;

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
    return createElement("li", { ...attributes, title: description, "aria-label": description });
  }
  const detail = isLocal ? "this replica" : state === "unreachable" ? `unreachable · ${lag}` : lag;
  return createElement("li", attributes, createElement("b", {}, member.name), createElement("span", {}, detail));
}

/** Names the replicas that need attention, which squares do not. */
function listProblems(members) {
  return ["unreachable", "lagging"].flatMap((state) => {
    const names = members.filter((member) => getState(member) === state).map((member) => member.name);
    const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
    const labels = [`${STATE_LABELS[state]}:`, ...names.slice(0, MAX_LISTED_NAME_COUNT)];
    if (omittedCount > 0) labels.push(`and ${omittedCount} more`);
    const spans = labels.map((label) => createElement("span", {}, label));
    return names.length > 0 ? [createElement("p", `problem ${state}`, spans)] : [];
  });
}

function createRegion([region, members], status) {
  const isCompact = status.members.length > MAX_LABELED_COUNT;
  const lag = formatDuration(Math.max(...members.map((member) => member.lag_ms)));
  const groups = groupByField(members, "failure_group").flatMap(([failureGroup, groupMembers]) => [
    createElement("span", { class: "group-name", title: `Failure group ${failureGroup}` }, failureGroup),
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
      createElement("span", {}, `${formatQuantity(members.length, "replica")} · lag ${lag}`),
    ),
    createElement("div", "groups", groups),
    isCompact ? listProblems(members) : [],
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
