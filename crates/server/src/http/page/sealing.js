// The streams that hold seals back, and the sealing state of one key.

import { ApiError, fetchJson, pollRepeatedly } from "./api.js";
import { createElement, createLegendEntry, setContent } from "./dom.js";
import { compareNames, formatDuration, formatQuantity } from "./format.js";

const KEY_POLL_INTERVAL_MS = 250;
/** A status lists at most this many streams. */
const MAX_BLOCKER_COUNT = 64;
/** With more slots, each cell stands for a range of them. */
const MAX_CELL_COUNT = 1024;
const MAX_NUMBERED_CELL_COUNT = 128;

function createPlaceholder(text) {
  return createElement("p", "placeholder", text);
}

function countBlockers(blockers) {
  return (blockers.length >= MAX_BLOCKER_COUNT ? "at least " : "") + formatQuantity(blockers.length, "stream");
}

export function renderBlockers({ seal_blockers: blockers, members }) {
  setContent("blocker-count", blockers.length > 0 ? countBlockers(blockers) : "");
  if (blockers.length === 0) return setContent("blockers", createPlaceholder("No stream is holding seals back."));
  const unreachableNames = new Set(members.filter((member) => member.is_reachable === false).map(({ name }) => name));
  const createHolder = (name) =>
    unreachableNames.has(name)
      ? createElement("span", { class: "tag unreachable", title: "Unreachable" }, name)
      : createElement("span", "tag", name);
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  // The order by lag would change with every refresh.
  const sortedBlockers = blockers.toSorted((left, right) => compareNames(left.replica, right.replica));
  const rows = sortedBlockers.map(({ replica, holders, lag_ms }) =>
    createRow("td", [replica, holders.map(createHolder), formatDuration(lag_ms)]),
  );
  setContent(
    "blockers",
    createElement("p", "muted", "Keys become final once each stream advances, or two of its holders close it."),
    createElement("div", "scroll", createElement("table", {}, createRow("th", ["Stream of", "Holders", "Lag"]), rows)),
  );
}

/** Returns the label, the color and the description of a key's state. */
function describeKey({ state, missing_slots, waiting_for, is_held }, disputedIndexes) {
  switch (state) {
    case "not_sealable":
      return ["Not sealable", "gray", "This key becomes final only through latchdb schema seal."];
    case "open":
      return [
        "Open",
        "blue",
        missing_slots.length > 0 ? "The key cannot close until every slot has a value." : "This replica has not seen a SEAL.",
      ];
    case "closed":
      if (is_held) return ["Closed", "amber", "Not final until an operator runs latchdb replica accept-loss."];
      return ["Closed", "amber", `Not final yet: ${countBlockers(waiting_for)} may still carry an update to it.`];
    case "sealing":
      return ["Closed", "amber", "Not final yet: the seal of its keyspace waits for every replica."];
    default:
      if (missing_slots.length > 0) return ["No value", "gray", "Its keyspace was sealed while a slot was empty."];
      return disputedIndexes.length > 0
        ? ["Conflict", "red", `Final, with different values in ${formatQuantity(disputedIndexes.length, "slot")}.`]
        : ["Sealed", "green", "The value is final, and the same on every replica."];
  }
}

function createSlots({ slot_count: slotCount, missing_slots: missingIndexes }, disputedIndexes, color) {
  const slotsPerCell = Math.ceil(slotCount / MAX_CELL_COUNT);
  const groupByCell = (indexes) => Map.groupBy(indexes, (index) => Math.floor(index / slotsPerCell));
  const [missingByCell, disputedByCell] = [groupByCell(missingIndexes), groupByCell(disputedIndexes)];
  const isNumbered = slotCount <= MAX_NUMBERED_CELL_COUNT;
  const filledColor = color === "red" ? "gray" : color;
  const createCell = (_, cellIndex) => {
    const first = cellIndex * slotsPerCell;
    const count = Math.min(slotsPerCell, slotCount - first);
    const missingCount = missingByCell.get(cellIndex)?.length ?? 0;
    let state = missingCount === 0 ? "filled" : missingCount === count ? "missing" : "partial";
    if (disputedByCell.has(cellIndex)) state = "disputed";
    const title = `${count === 1 ? `Slot ${first}` : `Slots ${first} to ${first + count - 1}`}: ${state}`;
    return createElement("li", { class: state, title }, isNumbered ? first : "");
  };
  const cells = Array.from({ length: Math.ceil(slotCount / slotsPerCell) }, createCell);
  const filledCount = slotCount - missingIndexes.length;
  return [
    createElement("ul", `slots ${filledColor} ${isNumbered ? "numbered" : "dense"}`, cells),
    createElement(
      "div",
      "legend",
      createLegendEntry(filledColor, "Filled", `${filledCount} of ${slotCount}`),
      disputedIndexes.length > 0 ? createLegendEntry("red", "Disputed", disputedIndexes.length) : [],
    ),
  ];
}

function renderKey(explanation, disputedIndexes) {
  const [label, color, description] = describeKey(explanation, disputedIndexes);
  setContent(
    "key-report",
    createElement("h3", {}, createElement("code", {}, explanation.key), createElement("span", `badge ${color}`, label)),
    createElement("p", "muted", description),
    explanation.slot_count ? createSlots(explanation, disputedIndexes, color) : [],
  );
}

/** Returns the disputed slots of a final `slots(n)` key, or null if a restart has made it pending here again. */
async function fetchDisputedIndexes(key) {
  const { results } = await fetchJson("v1/queries", { after: "new", queries: [{ command: "conflicts", key }] });
  if (results[0].error) throw new ApiError(results[0].error);
  return results[0].slots?.map((slot) => slot.index) ?? null;
}

/** Shows `key` until `signal` is aborted. Polling ends when the key's state can no longer change. */
export function watchKey(key, signal) {
  setContent(
    "key-report",
    createPlaceholder(key ? "Loading…" : "Enter a key to see its slots fill, and when it is final."),
  );
  if (!key) return;
  pollRepeatedly(KEY_POLL_INTERVAL_MS, signal, async () => {
    try {
      const { explanation } = await fetchJson("v1/admin", { request: "explain", key });
      const isFull = explanation.slot_count && explanation.missing_slots.length === 0;
      const hasFinalSlots = explanation.state === "final" && isFull;
      const disputedIndexes = hasFinalSlots ? await fetchDisputedIndexes(key) : [];
      if (signal.aborted || !disputedIndexes) return true;
      renderKey(explanation, disputedIndexes);
      return explanation.state !== "final";
    } catch (error) {
      if (signal.aborted || !(error instanceof ApiError)) return true;
      setContent("key-report", createElement("p", "error", `${error.code} ${error.message}`));
      return ["LAGGING", "OVERLOADED", "REFUSED"].includes(error.code);
    }
  });
}
