// Open bugs. Each test sets up with ordinary assertions, and then asserts the correct behavior through expectFailure.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import * as grpc from "@grpc/grpc-js";

import { Span } from "../src";
import { type Method, methods } from "../src/methods";
import { cleanups, connectClient, key, span, startCluster, value } from "./cluster";
import { CallProxy } from "./proxies";

const address = startCluster();

/** Requires assertCorrect to fail, because of the bug journal/bugs/NAME.md. FAIL_KNOWN_BUGS makes that a real failure. */
function expectFailure(name: string, assertCorrect: () => void): void {
  if (process.env.FAIL_KNOWN_BUGS) {
    assertCorrect();
  }
  assert.throws(assertCorrect, assert.AssertionError, `known bug ${name} did not show: if it is fixed, make this a regression test`);
}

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
  expectFailure("purge-burst-cutoff-timeouts", () => assert.ok(requestCount < purgeCount, `${requestCount} requests`));
});

test("an endpoint without an open stream gets no more unary calls than a node admits", async () => {
  const maxStreamCount = 4096;
  const proxy = await CallProxy.start(address);
  const client = await connectClient([proxy.address], { timeoutMs: 60_000 });
  let callCount = 0;
  const hasExceeded = new Promise<boolean>((resolve) => {
    proxy.interceptMethod(methods.write, () => {
      if (++callCount > maxStreamCount) {
        resolve(true);
      }
      return new Promise(() => {});
    });
  });
  const puts = Promise.allSettled(Array.from({ length: maxStreamCount + 1 }, () => client.put(key, value)));
  await Promise.race([hasExceeded, puts]);
  client.close();
  await puts;
  expectFailure("typescript-retries-block-event-loop", () => assert.ok(callCount <= maxStreamCount, `${callCount} calls`));
});

/** Returns the address of a node that admits maxStreamCount streams on a connection, and whose feeds resolve one timestamp. */
async function startNodeWithFewStreams(maxStreamCount: number): Promise<string> {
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
  registerMethod(methods.watch, { resolvedTimestamp: 1n, clusterId: 7n }, "serverStream");
  return `127.0.0.1:${await promisify(server.bindAsync.bind(server))("127.0.0.1:0", grpc.ServerCredentials.createInsecure())}`;
}

test("feeds leave streams for the other calls", async () => {
  const maxStreamCount = 8;
  const client = await connectClient([await startNodeWithFewStreams(maxStreamCount)]);
  for (let index = 0; index < maxStreamCount; index++) {
    await client.seals.list(span);
    assert.equal((await client.watch(span).next()).value?.type, "resolved");
  }
  const listing = client.seals.list(span).catch(() => undefined);
  const seals = await Promise.race([listing, setTimeout(1000)]);
  client.close();
  expectFailure("typescript-feeds-exhaust-streams", () => assert.deepEqual(seals, []));
});
