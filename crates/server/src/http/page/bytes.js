// Converts between the JSON form of bytes and text, in which double quotes allow escapes as in redis-cli.

const ESCAPED_BYTES = { n: 10, r: 13, t: 9, a: 7, b: 8 };

/** No valid key starts with a quote, so the two forms cannot be confused. */
export function parseBytes(text) {
  const content = text.match(/^"((?:[^"\\]|\\.)*)"$/su)?.[1];
  if (content === undefined) return text;
  const bytes = [...content.matchAll(/\\x([0-9a-fA-F]{2})|\\(.)|./gsu)].flatMap(([character, digits, escaped]) =>
    digits ? parseInt(digits, 16) : (ESCAPED_BYTES[escaped] ?? [...new TextEncoder().encode(escaped ?? character)]),
  );
  return { base64: btoa(String.fromCharCode(...bytes)) };
}

/** Quotes whatever would be invisible or ambiguous as plain text. */
export function formatByteString(value) {
  const isText = typeof value === "string";
  if (isText && !/^$|^["\s]|\s$|\p{C}/u.test(value)) return value;
  const binary = isText ? String.fromCharCode(...new TextEncoder().encode(value)) : atob(value.base64);
  const escapeByte = (character) => `\\x${character.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return `"${binary.replace(/["\\]/g, "\\$&").replace(/[^ -~]/g, escapeByte)}"`;
}
