// The events that each consumer group has not acknowledged.

import { createElement, createPlaceholder, createTable, setContent } from "./dom.js";
import { compareNames, formatDuration, formatQuantity } from "./format.js";

/** The threshold of the alert LatchdbFeedStalled. */
const STALLED_AGE_MS = 300e3;

function isStalled(backlog) {
  return backlog.oldest_age_ms > STALLED_AGE_MS;
}

export function describeStalledFeeds({ feed_backlogs: backlogs }) {
  const [oldest, ...others] = backlogs.filter(isStalled).sort((left, right) => right.oldest_age_ms - left.oldest_age_ms);
  if (!oldest) return null;
  const age = formatDuration(oldest.oldest_age_ms);
  const suffix = others.length > 0 ? ` Also stalled: ${formatQuantity(others.length, "other group")}.` : "";
  return `Group ${oldest.group} has not acknowledged an event of ${oldest.trigger} for ${age}.${suffix}`;
}

export function renderFeeds({ feed_backlogs: backlogs }) {
  if (backlogs.length === 0) return setContent("feeds", createPlaceholder("The schema has no consumer group."));
  const rows = backlogs
    .toSorted((left, right) => isStalled(right) - isStalled(left) || compareNames(left.trigger, right.trigger))
    .map((backlog) => {
      const age = backlog.event_count > 0 ? formatDuration(backlog.oldest_age_ms) : "–";
      const ageCell = isStalled(backlog) ? createElement("b", "error", age) : age;
      return [backlog.trigger, backlog.group, backlog.event_count.toLocaleString("en"), ageCell];
    });
  setContent("feeds", createTable(["Trigger", "Group", "Backlog", "Oldest"], rows));
}
