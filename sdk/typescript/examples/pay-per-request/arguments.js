import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import { Client } from "salvora";

/**
 * Parses --url, --checkpoint and the further flags, all of which are required.
 * @template {string} Name
 * @param {Name[]} furtherNames
 */
export function parseCommandLine(furtherNames) {
  const names = ["url", "checkpoint", ...furtherNames];
  const { values } = parseArgs({ options: Object.fromEntries(names.map((name) => [name, { type: "string" }])) });
  const missingNames = names.filter((name) => !values[name]);
  if (missingNames.length > 0) throw new Error(`missing flags: --${missingNames.join(", --")}`);
  const flags = /** @type {Record<Name | "url" | "checkpoint", string>} */ (values);
  /** @type {unknown} */
  const checkpoint = JSON.parse(readFileSync(flags.checkpoint, "utf8"));
  return { flags, client: new Client({ urls: [flags.url], checkpoint: /** @type {import("salvora").Checkpoint} */ (checkpoint) }) };
}
