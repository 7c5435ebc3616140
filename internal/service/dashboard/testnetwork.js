import { execFileSync, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { chromium } from "playwright-core";

/** @typedef {{ pid: number, api_url: string, committee: number, root_member: boolean }} TestValidator */

/**
 * @typedef {object} TestNetwork
 * @property {string} directory
 * @property {string} gatewayURL
 * @property {() => TestValidator[]} listValidators
 * @property {(...commandArguments: string[]) => string} runCommand Runs salvora where the cluster's directory is "net".
 * @property {number[]} gatewayPIDs In the order of their start.
 * @property {(...flags: string[]) => Promise<string>} startGateway Starts a further gateway, and returns its URL.
 */

/**
 * Builds salvora, and starts a cluster and a gateway that stop with the test process.
 * @param {...string} clusterFlags They override the default cluster's.
 * @returns {Promise<TestNetwork>}
 */
export async function startNetwork(...clusterFlags) {
  const directory = mkdtempSync(join(tmpdir(), "salvora-"));
  const executable = join(directory, "salvora");
  const shutdown = new AbortController();
  /** @type {number[]} */
  const gatewayPIDs = [];
  execFileSync("go", ["build", "-o", executable, "github.com/salvora/salvora/cmd/salvora"]);

  /** @type {TestNetwork["runCommand"]} */
  const runCommand = (...commandArguments) =>
    execFileSync(executable, commandArguments, { cwd: directory, encoding: "utf8", stdio: "pipe" }).trim();

  /** @type {TestNetwork["startGateway"]} */
  const startGateway = async (...flags) => {
    const gateway = spawn(executable, ["gateway", "--dir", "net", "--listen", "127.0.0.1:0", ...flags], { cwd: directory });
    shutdown.signal.addEventListener("abort", () => gateway.kill("SIGKILL"));
    const line = String(await once(createInterface(gateway.stderr), "line"));
    const url = /url=(\S+)/.exec(line)?.[1];
    if (!url) throw new Error(`the gateway did not start: ${line}`);
    gatewayPIDs.push(Number(gateway.pid));
    return url;
  };

  const listValidators = () => {
    /** @type {unknown[]} */
    const outputs = [["cluster", "status"], ["status", "--validators"]].map((command) => /** @type {unknown} */ (JSON.parse(runCommand(...command, "--dir", "net", "--json"))));
    const [processes, registry] = /** @type {[{ validators: TestValidator[] }, { validators: TestValidator[] }]} */ (outputs);
    return registry.validators.map((validator, index) => ({ ...processes.validators[index], ...validator }));
  };

  after(() => shutdown.abort());
  process.on("exit", () => {
    shutdown.abort();
    runCommand("cluster", "down", "--dir", "net");
    rmSync(directory, { recursive: true, force: true });
  });
  const defaults = Object.entries({ "--validators": "8", "--committees": "2", "--accounts": "100", "--epoch": "6s" }).filter(([name]) => !clusterFlags.includes(name));
  runCommand("cluster", "up", "--dir", "net", ...defaults.flat(), ...clusterFlags);
  return { directory, gatewayURL: await startGateway(), gatewayPIDs, runCommand, startGateway, listValidators };
}

/** Starts a Chromium that closes after the last test. */
export async function launchBrowser() {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim() });
  after(() => browser.close());
  return browser;
}
