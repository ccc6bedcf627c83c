// The streams that hold seals back.

import { createElement, createPlaceholder, createTable, setContent } from "./dom.js";
import { compareNames, formatDuration, formatQuantity } from "./format.js";

/** A status lists at most this many streams. */
const MAX_BLOCKER_COUNT = 64;
/** Longer than a seal takes through a failover. */
const STALLED_WAIT_MS = 3000;

export function countBlockers(blockers) {
  return (blockers.length >= MAX_BLOCKER_COUNT ? "at least " : "") + formatQuantity(blockers.length, "stream");
}

export function describeStalledSeals({ seal_wait_ms, closed_key_count }) {
  if (seal_wait_ms < STALLED_WAIT_MS) return null;
  return `Seals have waited for ${formatDuration(seal_wait_ms)}. Not final: ${formatQuantity(closed_key_count, "key")}.`;
}

export function renderBlockers({ seal_blockers: blockers, members }) {
  setContent("blocker-count", blockers.length > 0 ? countBlockers(blockers) : "");
  if (blockers.length === 0) return setContent("blockers", createPlaceholder("No stream is holding seals back."));
  const unreachableNames = new Set(members.filter((member) => member.is_reachable === false).map(({ name }) => name));
  const createHolder = (name) => createElement("span", unreachableNames.has(name) ? "tag unreachable" : "tag", name);
  // The order by lag would change with every refresh.
  const rows = blockers
    .toSorted((left, right) => compareNames(left.replica, right.replica))
    .map(({ replica, holders, lag_ms }) => [replica, holders.map(createHolder), formatDuration(lag_ms)]);
  const caption = "Each stream must advance, or be closed by two of its holders. × marks an unreachable one.";
  setContent("blockers", createElement("p", "muted", caption), createTable(["Stream of", "Holders", "Lag"], rows));
}
