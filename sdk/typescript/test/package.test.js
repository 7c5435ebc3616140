// npm installs a git URL from the root's manifest, and a tarball from that of the workspace.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { posix } from "node:path";
import { test } from "node:test";

/** @typedef {{ name: string, version: string, dependencies: object, exports: Record<string, string> }} Manifest */

const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const [root, workspace] = ["../../../", "../"].map((path) => {
  const directory = new URL(path, import.meta.url);
  return { directory, .../** @type {Manifest} */ (parseJSON(readFileSync(new URL("package.json", directory), "utf8"))) };
});
assert(root && workspace);

test("both manifests describe one package", () => {
  const listExports = (/** @type {typeof root} */ { directory, exports }) => Object.entries(exports).map(([name, path]) => [name, new URL(path, directory).href]);
  assert.deepEqual([root.name, root.version, root.dependencies, listExports(root)], [workspace.name, workspace.version, workspace.dependencies, listExports(workspace)]);
});

test("a git installation has the entry points and a README", () => {
  const output = execFileSync("npm", ["pack", "--dry-run", "--json", "--ignore-scripts"], { cwd: root.directory, encoding: "utf8" });
  const paths = /** @type {{ files: { path: string }[] }[]} */ (parseJSON(output)).flatMap(({ files }) => files.map(({ path }) => path));
  for (const path of [...Object.values(root.exports), "sdk/typescript/README.md"]) assert(paths.includes(posix.normalize(path)), path);
});
