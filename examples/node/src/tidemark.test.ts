// Builds the server, and tests the example against five of its processes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { after, before, test } from "node:test";

import { Tidemark } from "./tidemark";

const directory = mkdtempSync(path.join(tmpdir(), "tidemark-node-"));
const binary = path.join(directory, "tidemark");
const clusterDirectory = path.join(directory, "cluster");
let nodes: { address: string; pid: number }[];
let db: Tidemark;

before(() => {
  execFileSync("go", ["build", "-o", binary, "./cmd/tidemark"], { cwd: path.join(__dirname, "../../..") });
  const flags = ["--dir", clusterDirectory, "--base-port", "0", "--split-keys", "k/3,k/6", "--memory", "2GiB", "--output", "json"];
  ({ nodes } = JSON.parse(execFileSync(binary, ["local", "start", ...flags], { encoding: "utf8" })));
  db = new Tidemark(nodes.map((node) => node.address));
});

after(() => {
  db?.close();
  execFileSync(binary, ["local", "stop", "--dir", clusterDirectory]);
  rmSync(directory, { recursive: true });
});

const span = { start: Buffer.from("k/"), end: Buffer.from("k0") };
const keys = Array.from({ length: 10 }, (_, index) => `k/${index}`);
const putAll = () => db.write({ mutations: keys.map((key) => ({ key: Buffer.from(key), value: Buffer.from(key) })) });

async function listKeys(readTimestamp?: string): Promise<string[]> {
  const actual: string[] = [];
  for await (const row of db.scanRows({ span, readTimestamp, limit: 4 })) {
    actual.push(row.key.toString());
  }
  return actual;
}

test("the example prints the message after the purged ones", () => {
  const env = { ...process.env, TIDEMARK_ENDPOINTS: nodes[1].address };
  const output = execFileSync(process.execPath, [path.join(__dirname, "main.js")], { env, encoding: "utf8" });
  assert.deepEqual(output.trim().split("\n").slice(1), ["example/general/0000000002: at noon"]);
});

test("a purge across shards removes the rows, which stay readable at its cutoff", async () => {
  const { commitTimestamp } = await putAll();
  assert.equal((await db.getRow(Buffer.from("k/9")))?.timestamp, commitTimestamp);
  const { cutoff } = await db.write({ rangeDeletes: [span] });
  assert.deepEqual(await listKeys(), []);
  assert.deepEqual(await listKeys(cutoff), keys);
});

test("errors carry their code and name the parameter", async () => {
  await assert.rejects(db.write({ rangeDeletes: [{ start: span.start }] }), { code: "INVALID_ARGUMENT", message: /\.end is empty/ });
  await putAll();
  const key = Buffer.from("k/1");
  await assert.rejects(db.write({ mutations: [{ key }], precondition: { key, ifAbsent: true } }), { code: "PRECONDITION_FAILED" });
});

test("an invalid cutoff or name removes nothing", async () => {
  await putAll();
  for (const cutoff of [NaN, -1, 0, "", "0", "-1", "90d", "18446744073709551616", undefined]) {
    await assert.rejects(db.write({ rangeDeletes: [span], cutoff }), { code: "INVALID_ARGUMENT" }, `cutoff ${cutoff}`);
  }
  await assert.rejects(db.write({ rangeDeletes: [span], purge: { name: "" } }), { code: "INVALID_ARGUMENT" });
  assert.deepEqual(await listKeys(), keys);
});

test("calls continue after the connected node is killed", async () => {
  process.kill(nodes[0].pid, "SIGKILL");
  await putAll();
  assert.deepEqual(await listKeys(), keys);
});
