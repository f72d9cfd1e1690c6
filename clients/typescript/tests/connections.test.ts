import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import path from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import tls from "node:tls";

import { loadCredentials } from "../src";
import { Endpoint } from "../src/endpoint";
import { methods } from "../src/methods";
import {
  cleanups,
  collectElements,
  connectClient,
  key,
  keys,
  listKeys,
  putKeys,
  runCommand,
  span,
  startCluster,
  temporaryDirectory,
  value,
} from "./cluster";
import { CallProxy, injectFailure, startConnectionProxy, startServer } from "./proxies";

const address = startCluster();

test("no call reaches another cluster that takes over an address", async () => {
  const otherAddress = startCluster();
  const [db, other] = [await connectClient([address]), await connectClient([otherAddress])];
  await assert.rejects(connectClient([address, otherAddress]), { code: "INVALID_ARGUMENT", message: /several clusters/ });
  await assert.rejects(connectClient([otherAddress], { clusterId: db.clusterId, timeoutMs: 500 }), { code: "UNAVAILABLE" });
  await putKeys(other);
  const proxy = await startConnectionProxy(address);
  const client = await connectClient([proxy.address], { timeoutMs: 5000 });
  await client.get(key);
  proxy.changeTarget(otherAddress);
  const calls = [
    client.get(key),
    client.scanPage(span),
    client.deleteRange(span),
    client.delete(key),
    client.seals.create(span),
    client.watch(span).next(),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, { name: "TidemarkError" })));
  assert.deepEqual(await listKeys(other), keys);
  proxy.changeTarget(address);
  assert.equal(await client.get(key), undefined);
});

/** Makes proxy answer as a node of a successor would. */
function simulateSuccessor(proxy: CallProxy, clusterId: bigint): void {
  proxy.interceptMethod(methods.getRoutes, async (_, forwardCall) => {
    const routes = await forwardCall();
    return { ...routes, clusterId, predecessorClusterIds: [routes.clusterId] };
  });
  proxy.interceptMethod(methods.write, () => injectFailure("UNAVAILABLE", { message: `the address belongs to cluster ${clusterId}` }));
}

test("a successor gets no call, cutoff or timestamp of its predecessor", async () => {
  const proxy = await CallProxy.start(address);
  const client = await connectClient([proxy.address]);
  const { clusterId } = client;
  await putKeys(client);
  const rows = client.scan(span);
  simulateSuccessor(proxy, 7n);
  await assert.rejects(client.deleteRange(span), { code: "CLUSTER_REPLACED", mayHaveApplied: true, details: {} });
  await assert.rejects(rows.next(), { code: "CLUSTER_REPLACED" });
  assert.throws(() => client.watch(span, { clusterId }), { code: "CLUSTER_REPLACED" });
  const requests = proxy.failWrites();
  await client.put(key, value);
  assert.deepEqual([client.clusterId, requests[0]?.afterTimestamp], [7n, 0n]);
  assert.equal((await connectClient([proxy.address], { clusterId })).clusterId, 7n);
});

test("two successors end every call", async () => {
  const proxies = [await CallProxy.start(address), await CallProxy.start(address)];
  const endpoints = proxies.map((proxy) => proxy.address);
  const client = await connectClient(endpoints);
  for (const [index, proxy] of proxies.entries()) {
    simulateSuccessor(proxy, BigInt(index + 7));
  }
  await assert.rejects(client.put(key, value), { code: "TWO_SUCCESSORS" });
  await assert.rejects(client.get(key), { code: "TWO_SUCCESSORS" });
  await assert.rejects(connectClient(endpoints), { code: "TWO_SUCCESSORS" });
});

test("the delay between connection attempts does not grow with an outage", async (context) => {
  const timers = context.mock.method(globalThis, "setTimeout");
  const server = net.createServer((socket) => socket.destroy());
  const endpoint = new Endpoint(await startServer(server), undefined);
  const calls = setInterval(() => endpoint.startAttempt(methods.getRoutes, Buffer.alloc(0), 0n), 50);
  // Without a limit, the eighth delay would be over 2 s.
  for (let count = 0; count < 8; count++) {
    await once(server, "connection");
  }
  clearInterval(calls);
  endpoint.close();
  const backoffs = timers.mock.calls.filter(({ stack }) => /BackoffTimeout.runTimer.*\n.*BackoffTimeout.runOnce/.test(stack.stack ?? ""));
  const delays = backoffs.map((timer) => Number(timer.arguments[1]));
  assert.ok(delays.length >= 7 && Math.max(...delays) <= 1200, `the delays in ms are ${delays}`); // With a jitter of 20%.
});

test("with mutual TLS, a user has the permissions of its roles", async () => {
  const certsDirectory = path.join(temporaryDirectory, "certs");
  for (const words of [["create-ca"], ["create-node", "127.0.0.1"], ["create-client", "admin"], ["create-client", "reader"]]) {
    runCommand("cert", ...words, "--certs-dir", certsDirectory);
  }
  const secureAddress = startCluster("--certs-dir", certsDirectory);
  const credentials = loadCredentials(certsDirectory, "reader");
  await assert.rejects(connectClient([secureAddress], { credentials }), { code: "PERMISSION_DENIED" });
  for (const words of [
    ["grant", "readers", "read", "--prefix", "k/"],
    ["assign", "readers", "reader"],
  ]) {
    runCommand("role", ...words, "--certs-dir", certsDirectory, "--endpoints", secureAddress);
  }
  const { commitTimestamp } = await putKeys(
    await connectClient([secureAddress], { credentials: loadCredentials(certsDirectory, "admin") }),
  );
  const reader = await connectClient([secureAddress], { credentials });
  assert.deepEqual(await listKeys(reader), keys);
  const events = await collectElements(reader.watch(span, { fromTimestamp: commitTimestamp - 1n, untilTimestamp: commitTimestamp }));
  assert.equal(events.filter(({ type }) => type === "put").length, keys.length);
  await assert.rejects(reader.put(key, value), { code: "PERMISSION_DENIED" });
  await assert.rejects(reader.deleteRange(span), { code: "PERMISSION_DENIED" });
});

test("a server needs the common name of a node, and the endpoint's host", async () => {
  for (const [name, host, expected] of [
    ["node", "IP:127.0.0.1", true],
    ["wiki", "IP:127.0.0.1", false],
    ["node", "DNS:node", false],
  ] as const) {
    const [keyPath, certificatePath] = [path.join(temporaryDirectory, "key.pem"), path.join(temporaryDirectory, "certificate.pem")];
    const flags = ["-keyout", keyPath, "-out", certificatePath, "-subj", `/CN=${name}`, "-addext", `subjectAltName=${host}`];
    execFileSync("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", ...flags], { stdio: "pipe" });
    const [key, certificate] = [readFileSync(keyPath), readFileSync(certificatePath)];
    const server = tls.createServer({ key, cert: certificate, ALPNProtocols: ["h2"] });
    const hasSentData = new Promise<boolean>((resolve) => {
      server.on("tlsClientError", () => resolve(false));
      server.on("secureConnection", (socket) => {
        cleanups.push(() => socket.destroy());
        socket.on("data", () => resolve(true)).on("error", () => resolve(false));
        socket.on("close", () => resolve(false));
      });
    });
    const endpoint = new Endpoint(await startServer(server), { authority: certificate, key, certificate });
    endpoint.startAttempt(methods.getRoutes, Buffer.alloc(0), 0n);
    assert.equal(await hasSentData.finally(() => endpoint.close()), expected, `${name} on ${host}`);
  }
});

test("a client returns to its first endpoint once that answers a probe", { timeout: 120_000 }, async () => {
  const proxies = [await CallProxy.start(address), await CallProxy.start(address)];
  const receivers: CallProxy[] = [];
  for (const proxy of proxies) {
    proxy.interceptMethod(methods.get, (_, forwardCall) => (receivers.push(proxy) === 1 ? injectFailure("UNAVAILABLE") : forwardCall()));
  }
  const client = await connectClient(proxies.map((proxy) => proxy.address));
  await client.get(key);
  assert.notEqual(receivers.at(-1), receivers[0]);
  while (receivers.at(-1) !== receivers[0]) {
    await client.get(key);
    await setTimeout(50);
  }
});
