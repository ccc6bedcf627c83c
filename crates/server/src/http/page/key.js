// The state of the watched key.

import { ApiError, fetchJson, pollRepeatedly } from "./api.js";
import { formatByteString, parseBytes } from "./bytes.js";
import { createElement, createLegendEntry, createPlaceholder, createTable, setContent } from "./dom.js";
import { formatQuantity, formatRanges } from "./format.js";
import { countBlockers } from "./sealing.js";

const KEY_POLL_INTERVAL_MS = 250;
/** With more slots, each cell stands for a range of them. */
const MAX_CELL_COUNT = 1024;
const MAX_NUMBERED_CELL_COUNT = 128;

/** Returns the label, the color and the description of a key's state. */
function describeKey(explanation) {
  const { state, missing_slots, disputed_slots, waiting_for } = explanation;
  const dispute = `different values in ${formatQuantity(disputed_slots.length, "slot")}`;
  if (state === "final") {
    if (missing_slots.length > 0) return ["No value", "gray", "Its keyspace was sealed while a slot was empty."];
    if (explanation.has_ruling) return ["Ruled", "green", `Final. A ruling has decided between the ${dispute}.`];
    if (disputed_slots.length > 0) return ["Conflict", "red", `Final, with ${dispute}. OUTCOME waits for a RULE.`];
    return ["Sealed", "green", "The value is final, and the same on every replica."];
  }
  if (state === "sealing") return ["Closed", "amber", "Not final yet: the seal of its keyspace waits for every replica."];
  if (state === "closed") {
    if (explanation.is_held) return ["Closed", "amber", "Not final until an operator runs latchdb replica accept-loss."];
    return ["Closed", "amber", `Not final yet: ${countBlockers(waiting_for)} may still carry an update to it.`];
  }
  if (!explanation.has_updates) return ["No update seen", "gray", "This replica has seen no update to this key."];
  if (disputed_slots.length > 0) return ["Disputed", "red", `Still open, with ${dispute}. It cannot end as sealed.`];
  if (missing_slots.length > 0) return ["Open", "blue", "The key cannot close until every slot has a value."];
  if (state === "open") return ["Open", "blue", "This replica has not seen a SEAL."];
  return explanation.progress === findCap(explanation)
    ? ["Full", "green", "The tally has reached its cap."]
    : ["Open", "blue", "This key becomes final only through latchdb schema seal."];
}

function findCap({ lattice_type }) {
  return lattice_type.match(/^tally\((\d+)\)$/)?.[1];
}

function createProgress(explanation, color) {
  const cap = findCap(explanation);
  const text = cap ? `${explanation.progress} of ${cap}` : `at least ${explanation.progress}`;
  return createElement("div", "legend progress", createLegendEntry(color, "Progress", text));
}

function createSlots({ slot_count: slotCount, missing_slots: missingIndexes, disputed_slots: disputedIndexes }, color) {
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
    ...(isNumbered || missingIndexes.length === 0
      ? []
      : [createElement("p", "muted", `Missing: ${formatRanges(missingIndexes)}`)]),
  ];
}

function createDisputes({ disputes, disputed_slots, has_ruling }) {
  const createValue = ({ prefix, is_truncated }) =>
    createElement("bdi", "tag", formatByteString(prefix), is_truncated ? "…" : "");
  const rows = disputes.map(({ index, values, value_count, ruled_value }) => [
    index,
    [...values.map(createValue), value_count > values.length ? `and ${value_count - values.length} more` : ""],
    ruled_value ? createValue(ruled_value) : "",
  ]);
  const omittedIndexes = disputed_slots.slice(disputes.length);
  return [
    createTable(["Disputed slot", "Values", has_ruling ? "Ruling" : ""], rows),
    omittedIndexes.length > 0 ? createElement("p", "muted", `Also disputed: ${formatRanges(omittedIndexes)}`) : "",
  ];
}

function createTriggers({ triggers }) {
  const rows = triggers.map(({ name, condition, has_fired, pending_groups }) => {
    const delivery = pending_groups.length > 0 ? `awaiting ${pending_groups.join(", ")}` : "acknowledged";
    return [name, condition, has_fired ? `Fired, ${delivery}` : "Not fired"];
  });
  return createTable(["Trigger", "Condition", "State"], rows);
}

function renderReport(keyText, [label, color, description], ...details) {
  setContent(
    "key-report",
    createElement("h3", {}, createElement("code", {}, keyText), createElement("span", `badge ${color}`, label)),
    createElement("p", "muted", description),
    ...details,
  );
}

function renderKey(explanation) {
  const [label, color, description] = describeKey(explanation);
  renderReport(
    formatByteString(explanation.key),
    [label, color, `${explanation.lattice_type} · ${description}`],
    explanation.has_updates && explanation.progress !== null ? createProgress(explanation, color) : "",
    explanation.has_updates && explanation.slot_count ? createSlots(explanation, color) : "",
    explanation.disputes.length > 0 ? createDisputes(explanation) : "",
    explanation.triggers.length > 0 ? createTriggers(explanation) : "",
  );
}

/** Shows the key until `signal` is aborted. Even a final key can get a ruling or an acknowledgement, or be retired. */
export function watchKey(keyText, signal) {
  setContent(
    "key-report",
    createPlaceholder(keyText ? "Loading…" : "Enter a key to see its progress, its triggers, and when it is final."),
  );
  if (!keyText) return;
  pollRepeatedly(KEY_POLL_INTERVAL_MS, signal, async () => {
    try {
      const { explanation } = await fetchJson("v1/admin", { request: "explain", key: parseBytes(keyText) });
      if (!signal.aborted) renderKey(explanation);
    } catch (error) {
      if (signal.aborted || !(error instanceof ApiError)) return true;
      if (error.code === "RETIRED") renderReport(keyText, ["Retired", "gray", `The ${error.message}.`]);
      else setContent("key-report", createElement("p", "error", `${error.code} ${error.message}`));
      // A schema change can make an unknown key valid. Repeating these would only inflate the counts of denials.
      return !["RETIRED", "NOAUTH", "NOPERM"].includes(error.code);
    }
  });
}
