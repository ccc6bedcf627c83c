// Numbers as short text, and the order of names.

const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const PLAIN_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];
const MAX_RANGE_COUNT = 32;

/** Sorts eu-2 before eu-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function formatCount(count) {
  return COMPACT_FORMAT.format(count < 10 ? Math.round(count * 10) / 10 : Math.round(count));
}

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), BYTE_UNITS.length - 1);
  return `${PLAIN_FORMAT.format(Math.round(byteCount) / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(durationMs) {
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  if (durationMs < 600e3) return `${PLAIN_FORMAT.format(Math.round(durationMs / 100) / 10)} s`;
  if (durationMs < 7200e3) return `${Math.round(durationMs / 60e3)} min`;
  return `${PLAIN_FORMAT.format(durationMs / 3600e3)} h`;
}

export function formatQuantity(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats ascending `indexes` as in "0–3, 7". */
export function formatRanges(indexes) {
  const firsts = indexes.filter((index, position) => indexes[position - 1] !== index - 1);
  const lasts = indexes.filter((index, position) => indexes[position + 1] !== index + 1);
  const ranges = firsts.map((first, position) => (first === lasts[position] ? first : `${first}–${lasts[position]}`));
  return ranges.slice(0, MAX_RANGE_COUNT).join(", ") + (ranges.length > MAX_RANGE_COUNT ? ", …" : "");
}
