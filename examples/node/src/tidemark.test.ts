// Builds the server, and tests the example against five of its processes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import net from "node:net";
import { tmpdir } from "node:os";
import path from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

import * as grpc from "@grpc/grpc-js";

import { type Batch, Tidemark, TidemarkError } from "./tidemark";

const directory = mkdtempSync(path.join(tmpdir(), "tidemark-node-"));
const binary = path.join(directory, "tidemark");
const clusterDirectory = path.join(directory, "cluster");
let nodes: { address: string; pid: number }[];
let db: Tidemark;
const listAddresses = () => nodes.map((node) => node.address);
// The default would make every purge a timed test.
const cutoffTimeoutMs = 20_000;

before(() => {
  execFileSync("go", ["build", "-o", binary, "./cmd/tidemark"], { cwd: path.join(__dirname, "../../..") });
  const flags = ["--dir", clusterDirectory, "--base-port", "0", "--split-keys", "k/3,k/6", "--memory", "2GiB", "--output", "json"];
  ({ nodes } = JSON.parse(execFileSync(binary, ["local", "start", ...flags], { encoding: "utf8" })));
  db = new Tidemark(listAddresses(), { cutoffTimeoutMs });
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

test("a purge with the default cutoff is refused under the name of one with another cutoff", async () => {
  const { commitTimestamp } = await putAll();
  await db.write({ rangeDeletes: [span], cutoff: commitTimestamp, purge: { name: "retention", cutoffArgument: "90 days" } });
  await assert.rejects(db.write({ rangeDeletes: [span], purge: { name: "retention" } }), { code: "INVALID_ARGUMENT", message: /"90 days"/ });
});

test("only the rerun of a named purge needs no cutoff", async (context) => {
  const timingOut = new Tidemark(listAddresses(), { cutoffTimeoutMs: 1e-6 });
  context.after(() => timingOut.close());
  const purge = { rangeDeletes: [span], purge: { name: "rerun" } };
  await assert.rejects(timingOut.write(purge), { code: "CUTOFF_TIMEOUT" });
  const first = await db.write(purge);
  assert.equal(first.alreadyRun, false);
  assert.deepEqual(await timingOut.write(purge), { ...first, alreadyRun: true });
});

test("a named batch of point deletes applies once", async () => {
  const batch = { mutations: [{ key: Buffer.from("k/1"), delete: true }], purge: { name: "keys" } };
  const first = await db.write(batch);
  assert.notEqual(first.purgeId, "");
  await putAll();
  assert.deepEqual(await db.write(batch), { ...first, alreadyRun: true });
  assert.deepEqual(await listKeys(), keys);
});

test("a node with an earlier API version is refused", async (context) => {
  for (const clusterId of [undefined, "7"]) {
    const client = new Tidemark([nodes[0].address], { clusterId, cutoffTimeoutMs });
    context.after(() => client.close());
    const routes = { apiVersion: 0, clusterId: "7", nodeId: 1 };
    context.mock.method(client["nodes"][0], "getRoutes", (...args: unknown[]) => (args[3] as grpc.requestCallback<unknown>)(null, routes));
    await assert.rejects(client.write({ rangeDeletes: [span], purge: { name: "old" } }), { message: /has API version 0/ });
  }
});

test("a named purge whose claim is not confirmed is not applied", async (context) => {
  const requests: Batch[] = [];
  const failing = new Tidemark(listAddresses(), { cutoffTimeoutMs });
  context.after(() => failing.close());
  for (const node of failing["nodes"]) {
    context.mock.method(node, "write", (request: Batch, _metadata: unknown, _options: unknown, done: (error: unknown) => void) => {
      requests.push(request);
      failing.close();
      done({ message: "the connection was lost", metadata: new grpc.Metadata() });
    });
  }
  await assert.rejects(failing.write({ rangeDeletes: [span], purge: { name: "unconfirmed" } }), { code: "UNAVAILABLE" });
  assert.deepEqual(requests.map((request) => request.purge?.claimsOnly), [true]);
});

test("a named purge is refused only if its name is unchanged", async (context) => {
  // An undefined code stands for a stored claim.
  for (const [firstCode, laterCode, expectedCode] of [
    ["OVERLOADED", "OVERLOADED", "OVERLOADED"],
    ["OVERLOADED", "PERMISSION_DENIED", "PERMISSION_DENIED"],
    ["UNAVAILABLE", "OVERLOADED", "UNAVAILABLE"],
    ["UNAVAILABLE", "PERMISSION_DENIED", "UNAVAILABLE"],
    [undefined, "OVERLOADED", "UNAVAILABLE"],
    [undefined, "PERMISSION_DENIED", "UNAVAILABLE"],
  ]) {
    const { commitTimestamp: cutoff } = await putAll();
    const codes = [firstCode, laterCode];
    context.mock.method(db as unknown as { callNode(): Promise<unknown> }, "callNode", async () => {
      const code = codes.shift();
      if (codes.length === 0) {
        context.mock.method(Date, "now", () => Number.MAX_SAFE_INTEGER); // The call's deadline has passed.
      }
      return code ? Promise.reject(new TidemarkError(code, "injected")) : { commitTimestamp: "0" };
    });
    await assert.rejects(db.write({ rangeDeletes: [span], cutoff, purge: { name: "refused" } }), { code: expectedCode });
    context.mock.restoreAll();
  }
});

test("a cutoff is requested again within its time limit", async (context) => {
  const client = new Tidemark([nodes[0].address], { cutoffTimeoutMs });
  context.after(() => client.close());
  const failAttempt = (...args: unknown[]) => (args[3] as (error: unknown) => void)({ message: "not connected", metadata: new grpc.Metadata() });
  context.mock.method(client["nodes"][0], "getTimestamp", failAttempt, { times: 1 });
  await putAll();
  await client.write({ rangeDeletes: [span] });
  assert.deepEqual(await listKeys(), []);
});

test("the delay between connection attempts does not grow with an outage", async (context) => {
  const timers = context.mock.method(globalThis, "setTimeout");
  const server = net.createServer((socket) => socket.destroy());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Tidemark([`127.0.0.1:${(server.address() as net.AddressInfo).port}`]);
  const call = assert.rejects(client.getRow(Buffer.from("k")));
  const listDelays = () => timers.mock.calls.filter(({ stack }) => /BackoffTimeout.runTimer.*\n.*BackoffTimeout.runOnce/.test(stack.stack ?? "")).map((timer) => Number(timer.arguments[1]));
  for (let count = 0; count < 4; count++) {
    await once(server, "connection");
  }
  client.close();
  server.close();
  await call;
  assert.ok(listDelays().length >= 3 && Math.max(...listDelays()) <= 1_200, `the delays in ms are ${listDelays()}`); // With a jitter of 20%.
});

test("an expired write takes the required ID timestamp only if no attempt was applied", async (context) => {
  const required = "4000000000000000000";
  for (const codes of [["REQUEST_EXPIRED"], ["OUTCOME_UNKNOWN", "REQUEST_EXPIRED"]]) {
    const idTimestamps: string[] = [];
    const node = { write: (request: { id: { timestamp: string } }) => idTimestamps.push(request.id.timestamp) };
    context.mock.method(db as unknown as { callNode(...args: never[]): Promise<unknown> }, "callNode", async (...args: unknown[]) => {
      (args[3] as (node: unknown) => void)(node);
      const code = codes[idTimestamps.length - 1];
      return code ? Promise.reject(new TidemarkError(code, "injected", required)) : {};
    });
    const code = await putAll().then(() => undefined, (error: TidemarkError) => error.code);
    context.mock.restoreAll();
    assert.deepEqual([code, idTimestamps.includes(required)], codes.length === 1 ? [undefined, true] : ["OUTCOME_UNKNOWN", false]);
  }
});

test("a request above gRPC's size limit is refused before it is sent", async () => {
  const mutations = keys.slice(0, 5).map((key) => ({ key: Buffer.from(key), value: Buffer.alloc(4 << 20) }));
  await assert.rejects(db.write({ mutations }), { code: "INVALID_ARGUMENT", message: /^batch has 20971615 bytes/ });
  await assert.rejects(db.getRow(Buffer.alloc(18 << 20)), { code: "INVALID_ARGUMENT", message: /^key has 18874368 bytes/ });
});

test("a named purge releases its claim only after a certain refusal", async (context) => {
  for (const [secondCode, thirdCode, expectedCode] of [
    ["DISK_FULL", undefined, "DISK_FULL"],
    ["DISK_FULL", "PERMISSION_DENIED", "UNAVAILABLE"],
    ["OUTCOME_UNKNOWN", "DISK_FULL", "OUTCOME_UNKNOWN"],
  ]) {
    const { commitTimestamp: cutoff } = await putAll();
    const codes = [undefined, secondCode, thirdCode];
    const flags: boolean[][] = [];
    const node = { write: ({ purge }: Batch) => flags.push([Boolean(purge?.keepsClaim), Boolean(purge?.releasesClaim)]) };
    const target = db as unknown as { callNode(...values: unknown[]): Promise<unknown> };
    context.mock.method(target, "callNode", async (...values: unknown[]) => {
      (values.at(-1) as (node: unknown) => void)(node);
      const code = codes.shift();
      return code ? Promise.reject(new TidemarkError(code, "injected")) : { commitTimestamp: "0" };
    });
    await assert.rejects(db.write({ rangeDeletes: [span], cutoff, purge: { name: "refused" } }), { code: expectedCode });
    assert.deepEqual(flags, [[false, false], [true, false], secondCode === "DISK_FULL" ? [false, true] : [true, false]]);
    context.mock.restoreAll();
  }
});

test("a refused run frees only a name that it has claimed itself", async (context) => {
  const target = db as unknown as { sendWrite(batch: Batch, ...rest: unknown[]): Promise<unknown> };
  const sendWrite = target.sendWrite.bind(db);
  for (const codes of [["DISK_FULL"], ["OUTCOME_UNKNOWN", "DISK_FULL"]]) {
    const { commitTimestamp: cutoff } = await putAll();
    const purge = { name: `failed with ${codes}` };
    const runIds = new Set<unknown>();
    for (const code of codes) {
      context.mock.method(target, "sendWrite", (batch: Batch, ...rest: unknown[]) => {
        runIds.add(batch.purge?.runId);
        return batch.purge?.keepsClaim ? Promise.reject(new TidemarkError(code, "injected")) : sendWrite(batch, ...rest);
      });
      await assert.rejects(db.write({ rangeDeletes: [span], cutoff, purge }), { code });
      context.mock.restoreAll();
    }
    await putAll();
    await db.write({ rangeDeletes: [span], purge });
    assert.deepEqual(await listKeys(), codes.includes("OUTCOME_UNKNOWN") ? keys : []);
    assert.equal(runIds.size, codes.length);
  }
});

test("a scan without a span is refused", async () => {
  for (const request of [{}, { span: null }]) {
    await assert.rejects(db.scanRows(request).next(), { code: "INVALID_ARGUMENT", message: /^span is/ });
  }
});

test("strings are refused as keys, bounds and values", async () => {
  const [text, key] = ["acme" as never, Buffer.from("k/1")];
  for (const call of [
    // @ts-expect-error The types refuse them too.
    () => db.write({ rangeDeletes: [{ start: "acme", end: "beta" }] }),
    () => db.write({ rangeDeletes: [{ start: Buffer.from("a"), end: text }] }),
    () => db.write({ mutations: [{ key: text }] }),
    () => db.write({ mutations: [{ key, value: text }] }),
    () => db.write({ mutations: [{ key }], precondition: { key: text, ifAbsent: true } }),
    () => db.getRow(text),
    () => db.scanRows({ span: { start: text, end: span.end } }).next(),
  ]) {
    await assert.rejects(call, { code: "INVALID_ARGUMENT", message: /has the type string/ }, String(call));
  }
});

test("a purge keeps its bounds when their buffer is reused", async () => {
  await putAll();
  const start = Buffer.from("k/9");
  const purge = db.write({ rangeDeletes: [{ start, end: span.end }] });
  start.write("k/0");
  await purge;
  assert.deepEqual(await listKeys(), keys.slice(0, 9));
});

test("no call reaches another cluster that takes over an address", async (context) => {
  const otherDirectory = path.join(directory, "other");
  const flags = ["--dir", otherDirectory, "--nodes", "1", "--base-port", "0", "--memory", "512MiB", "--output", "json"];
  const otherAddress: string = JSON.parse(execFileSync(binary, ["local", "start", ...flags], { encoding: "utf8" })).nodes[0].address;
  context.after(() => execFileSync(binary, ["local", "stop", "--dir", otherDirectory]));
  let target = "";
  const sockets: net.Socket[] = [];
  const proxy = net.createServer((caller) => {
    const node = net.connect(Number(target.split(":")[1]), "127.0.0.1");
    sockets.push(caller.on("error", () => node.destroy()), node.on("error", () => caller.destroy()));
    caller.pipe(node).pipe(caller);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  const connect = (...endpoints: string[]) => {
    const client = new Tidemark(endpoints, { cutoffTimeoutMs });
    context.after(() => client.close());
    return client;
  };
  const key = Buffer.from("k/0");
  await putAll();
  const calls: Record<string, (client: Tidemark) => Promise<unknown>> = {
    getRow: async (client) => assert.ok(await client.getRow(key)),
    scanRows: async (client) => assert.ok((await client.scanRows({ span }).next()).value),
    purge: async (client) => client.write({ rangeDeletes: [span] }).then(async () => assert.deepEqual(await listKeys(), [])),
    put: async (client) => client.write({ mutations: [{ key }] }).then(async () => assert.deepEqual(await listKeys(), ["k/0"])),
  };
  for (const call of Object.values(calls)) {
    target = nodes[0].address;
    const client = connect(`127.0.0.1:${(proxy.address() as net.AddressInfo).port}`, nodes[1].address);
    await client.getRow(key);
    target = otherAddress;
    sockets.forEach((socket) => socket.destroy());
    await sleep(100); // The client notices, and connects again for its next call.
    await call(client);
    client.close();
  }
});

test("a purge continues with the endpoint that fixes its cutoff", async (context) => {
  // Like a node that is cut off from its peers, it fails every request for a cutoff.
  const isolated = new grpc.Server();
  const keepBytes = (bytes: Buffer) => bytes;
  const node = new grpc.Client(nodes[0].address, grpc.credentials.createInsecure());
  const method = "/tidemark.v1.KeyValue/GetRoutes";
  const forwardRoutes: grpc.handleUnaryCall<Buffer, Buffer> = (call, done) => node.makeUnaryRequest(method, keepBytes, keepBytes, call.request, done);
  isolated.register(method, forwardRoutes, keepBytes, keepBytes, "unary");
  const port = await new Promise((resolve) => isolated.bindAsync("127.0.0.1:0", grpc.ServerCredentials.createInsecure(), (_, bound) => resolve(bound)));
  const client = new Tidemark([`127.0.0.1:${port}`, nodes[0].address], { cutoffTimeoutMs });
  context.after(() => [client.close(), node.close(), isolated.forceShutdown()]);
  await putAll();
  await client.write({ rangeDeletes: [span] });
  assert.deepEqual(await listKeys(), []);
});

test("a purge with a seal has a fence that a later removal of the seal makes stale", async (context) => {
  // The proxy removes the seal before it forwards the first write.
  const [proxy, node] = [new grpc.Server(), new grpc.Client(nodes[0].address, grpc.credentials.createInsecure())];
  const keepBytes = (bytes: Buffer) => bytes;
  const runSealCommand = (...words: string[]) => execFileSync(binary, ["seal", ...words, "--endpoints", nodes[0].address], { encoding: "utf8" });
  const writeErrors: string[] = [];
  for (const name of ["GetRoutes", "GetTimestamp", "Write"]) {
    const method = `/tidemark.v1.KeyValue/${name}`;
    const forwardCall: grpc.handleUnaryCall<Buffer, Buffer> = (call, done) => {
      if (name === "Write" && writeErrors.length === 0) {
        runSealCommand("remove", "--all", "--prefix", "sealed/");
      }
      node.makeUnaryRequest(method, keepBytes, keepBytes, call.request, (error, response) => {
        if (name === "Write") {
          writeErrors.push(error?.details ?? "");
        }
        done(error, response);
      });
    };
    proxy.register(method, forwardCall, keepBytes, keepBytes, "unary");
  }
  const port = await new Promise((resolve) => proxy.bindAsync("127.0.0.1:0", grpc.ServerCredentials.createInsecure(), (_, bound) => resolve(bound)));
  const client = new Tidemark([`127.0.0.1:${port}`]);
  context.after(() => [client.close(), node.close(), proxy.forceShutdown()]);
  await client.write({ rangeDeletes: [{ start: Buffer.from("sealed/"), end: Buffer.from("sealed0") }], purge: { seal: true } });
  assert.match(writeErrors.join("\n"), /has removed a seal/);
  await assert.rejects(db.write({ mutations: [{ key: Buffer.from("sealed/1") }] }), { code: "SEALED" });
});

test("a server needs the common name of a node", async () => {
  for (const name of ["node", "wiki"]) {
    const [keyPath, certificatePath] = [path.join(directory, "key.pem"), path.join(directory, "certificate.pem")];
    const subject = ["-subj", `/CN=${name}`, "-addext", "subjectAltName=DNS:localhost"];
    execFileSync("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", keyPath, "-out", certificatePath, ...subject], { stdio: "pipe" });
    const [key, certificate] = [readFileSync(keyPath), readFileSync(certificatePath)];
    const server = tls.createServer({ key, cert: certificate, ALPNProtocols: ["h2"] });
    const hasSentData = new Promise<boolean>((resolve) => {
      server.on("tlsClientError", () => resolve(false));
      server.on("secureConnection", (socket) => {
        socket.on("data", () => resolve(true)).on("error", () => resolve(false));
        socket.on("close", () => resolve(false)).unref();
      });
    });
    await once(server.listen(0, "localhost"), "listening");
    const client = new Tidemark([`localhost:${(server.address() as net.AddressInfo).port}`], { tls: { authority: certificate, key, certificate } });
    const call = assert.rejects(client.getRow(Buffer.from("k")), { code: "CLOSED" });
    const actual = await hasSentData;
    client.close();
    server.close();
    await call;
    assert.equal(actual, name === "node");
  }
});

test("a purge through a paused endpoint keeps the rows written after its time limit", async () => {
  const timeoutMs = 1_000;
  const [purger, writer] = [new Tidemark(listAddresses(), { cutoffTimeoutMs: timeoutMs }), new Tidemark(listAddresses().slice(1))];
  const key = Buffer.from("k/later");
  await Promise.all([purger.getRow(key), writer.getRow(key)]);
  process.kill(nodes[0].pid, "SIGSTOP");
  try {
    const purge = purger.write({ rangeDeletes: [span] }).catch((error) => assert.equal(error.code, "CUTOFF_TIMEOUT"));
    await sleep(timeoutMs + 10);
    await writer.write({ mutations: [{ key }] });
    await purge;
    assert.ok(await writer.getRow(key));
    await writer.write({ mutations: [{ key, delete: true }] });
  } finally {
    process.kill(nodes[0].pid, "SIGCONT");
    purger.close();
    writer.close();
  }
});

test("calls continue after the connected node is killed", async () => {
  process.kill(nodes[0].pid, "SIGKILL");
  await putAll();
  assert.deepEqual(await listKeys(), keys);
});
