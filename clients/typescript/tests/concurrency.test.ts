// Many calls and feeds of one client.
import assert from "node:assert/strict";
import { test } from "node:test";
import { promisify } from "node:util";

import * as grpc from "@grpc/grpc-js";

import { Batch, Span } from "../src";
import * as kv from "../src/generated/api/tidemarkpb/kv";
import { type Method, methods } from "../src/methods";
import { cleanups, connectClient, key, putKeys, span, startCluster, value } from "./cluster";
import { CallProxy, injectFailure } from "./proxies";

const address = startCluster();

test("concurrent purges share their requests for a cutoff", async () => {
  const purgeCount = 50;
  const proxy = await CallProxy.start(address);
  const client = await connectClient([proxy.address]);
  let requestCount = 0;
  proxy.interceptMethod(methods.getTimestamp, (_, forwardCall) => {
    requestCount++;
    return forwardCall();
  });
  await Promise.all(Array.from({ length: purgeCount }, (_, index) => client.deleteRange(Span.fromTuple(["burst", index]))));
  assert.equal(requestCount, 1);
});

for (const [injectedCode, expectedCode, cutoffTimeoutMs] of [
  ["PERMISSION_DENIED", "PERMISSION_DENIED", 30_000],
  ["UNAVAILABLE", "CUTOFF_TIMEOUT", 8000],
] as const) {
  test(`a purge that shares its cutoff fails alone after ${injectedCode}`, async () => {
    const proxy = await CallProxy.start(address);
    const client = await connectClient([proxy.address], { cutoffTimeoutMs });
    proxy.interceptMethod(methods.getTimestamp, ({ spans }, forwardCall) =>
      spans.some(({ start }) => start.toString() === "alone/17/") ? injectFailure(injectedCode) : forwardCall(),
    );
    const purges = Array.from({ length: 64 }, (_, index) => client.deleteRange(Span.fromPrefix(Buffer.from(`alone/${index}/`))));
    const failures = (await Promise.allSettled(purges)).flatMap((result, index) =>
      result.status === "rejected" ? [[index, result.reason.code]] : [],
    );
    assert.deepEqual(failures, [[17, expectedCode]]);
  });
}

test("a request shares the mutations of its batch, so that a large one does not delay its cutoff", () => {
  const batch = new Batch().put(key, value);
  const request = batch.createRequest();
  assert.equal(batch.delete(Buffer.from("later")).createRequest().mutations[0], request.mutations[0]);
  assert.equal(request.mutations.length, 1);
});

for (const isRead of [false, true]) {
  test(`a feed starts before a later ${isRead ? "scan" : "put"} of its client`, async () => {
    const [client, writer] = [await connectClient([address]), await connectClient([address])];
    await putKeys(client);
    const earlier = await client.put(key, value);
    const events = client.watch(span);
    if (isRead) {
      await client.scanPage(span);
    }
    const put = await (isRead ? writer : client).put(key, value);
    const start = (await events.next()).value?.timestamp ?? 0n;
    await events.return();
    assert.ok(earlier.commitTimestamp <= start && start < put.commitTimestamp);
  });
}

test("an endpoint without an open stream gets no more unary calls than a node admits", async () => {
  const maxStreamCount = 4096;
  const proxy = await CallProxy.start(address);
  const client = await connectClient([proxy.address], { timeoutMs: 60_000 });
  let callCount = 0;
  let releaseCalls = (): void => {};
  const released = new Promise<void>((resolve) => {
    releaseCalls = resolve;
  });
  proxy.interceptMethod(methods.write, async () => {
    callCount++;
    await released;
    return kv.WriteResponse.create({ commitTimestamp: 1n });
  });
  const puts = Promise.all(Array.from({ length: maxStreamCount + 1 }, () => client.put(key, value)));
  await client.seals.list(span); // It follows the calls that were sent.
  const sentCount = callCount;
  releaseCalls();
  await puts;
  assert.ok(sentCount <= maxStreamCount, `${sentCount} calls`);
});

/** Returns the address of a node that admits maxStreamCount streams on a connection, and whose feeds resolve one timestamp. */
async function startNodeWithFewStreams(maxStreamCount: number, changes: object[] = []): Promise<string> {
  const server = new grpc.Server({ "grpc.max_concurrent_streams": maxStreamCount });
  cleanups.push(() => server.forceShutdown());
  const registerMethod = <Request, Response>(method: Method<Request, Response>, fields: object, type: "unary" | "serverStream"): void => {
    const response = method.responseType.create(fields as never);
    const handleCall = (call: grpc.ServerWritableStream<Request, Response>, finishCall: grpc.sendUnaryData<Response>): unknown =>
      type === "unary" ? finishCall(null, response) : call.write(response);
    const encodeResponse = (sent: Response): Buffer => Buffer.from(method.responseType.encode(sent).finish());
    server.register(method.path, handleCall as never, encodeResponse, method.requestType.decode, type);
  };
  registerMethod(methods.getRoutes, { clusterId: 7n, apiVersion: 1000 }, "unary");
  registerMethod(methods.listSeals, {}, "unary");
  registerMethod(methods.watch, { resolvedTimestamp: 1n, clusterId: 7n, changes }, "serverStream");
  return `127.0.0.1:${await promisify(server.bindAsync.bind(server))("127.0.0.1:0", grpc.ServerCredentials.createInsecure())}`;
}

test("feeds leave streams for the other calls", async () => {
  const maxStreamCount = 8;
  const client = await connectClient([await startNodeWithFewStreams(maxStreamCount)]);
  for (let index = 0; index < maxStreamCount; index++) {
    await client.seals.list(span);
    assert.equal((await client.watch(span).next()).value?.type, "resolved");
  }
  assert.deepEqual(await client.seals.list(span), []);
  client.close();
});

test("a feed receives a response above the limit of a request", async () => {
  const changes = Array.from({ length: 5 }, () => ({ timestamp: 1n, key, value: Buffer.alloc(4 << 20) }));
  const client = await connectClient([await startNodeWithFewStreams(8, changes)]);
  assert.equal((await client.watch(span, { fromTimestamp: new Date() }).next()).value?.type, "put");
  client.close();
});
