/**
 * Formats an integer without rounding it, also above 2^53.
 * @param {number | string | bigint} value
 * @returns {string}
 */
export function formatInteger(value) {
  return BigInt(value).toLocaleString("en-US");
}

/**
 * @param {number} value
 * @returns {string} With at most one decimal place.
 */
export function formatDecimal(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 1 });
}

/**
 * @param {number} milliseconds
 * @returns {string}
 */
export function formatDuration(milliseconds) {
  return milliseconds < 1000 ? `${milliseconds} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

/**
 * @param {number} kilobytesPerSecond 0 if unknown.
 * @returns {string}
 */
export function formatCapacity(kilobytesPerSecond) {
  return kilobytesPerSecond > 0 ? `${formatBytes(kilobytesPerSecond * 1000)}/s` : "not measured";
}

export const MAX_TRUST = 10_000;

/**
 * @param {number} trust
 * @returns {string}
 */
export function formatTrust(trust) {
  return `${((100 * trust) / MAX_TRUST).toFixed(1)}%`;
}

/**
 * @param {string} unixMilliseconds
 * @returns {string} The local time of day.
 */
export function formatTime(unixMilliseconds) {
  return new Date(Number(unixMilliseconds)).toLocaleTimeString("en-GB");
}

/**
 * @param {string} unixMilliseconds
 * @returns {string} The local date and time.
 */
export function formatDateTime(unixMilliseconds) {
  return new Date(Number(unixMilliseconds)).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
}

/**
 * Decodes a reference as UTF-8, and escapes the characters that could hide or reorder text. If it is not
 * valid UTF-8, each byte other than printable ASCII is escaped.
 * @param {string} base64
 * @returns {string}
 */
export function formatReference(base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  try {
    const text = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true }).decode(bytes);
    return text.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
  } catch {
    return atob(base64).replace(/[^ -~]/g, (character) => `\\x${character.charCodeAt(0).toString(16).padStart(2, "0")}`);
  }
}
