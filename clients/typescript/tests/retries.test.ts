import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";

import { status } from "@grpc/grpc-js";

import { Batch, type Client, Span } from "../src";
import { methods } from "../src/methods";
import { Retry } from "../src/retry";
import { connectClient, key, keys, listKeys, putKeys, span, startCluster, value } from "./cluster";
import { CallProxy, injectFailure } from "./proxies";

const address = startCluster();
let proxy: CallProxy;
/** db calls the node directly, and client through proxy. */
let db: Client;
let client: Client;
beforeEach(async () => {
  proxy = await CallProxy.start(address);
  [db, client] = [await connectClient([address]), await connectClient([proxy.address])];
});

test("retries keep the cutoff, and the ID until an abort", async () => {
  const { readTimestamp } = await client.scanPage(span);
  const requests = proxy.failWrites("OUTCOME_UNKNOWN", "OVERLOADED", "ABORTED");
  const { cutoff } = await client.deleteRange(span);
  const actual = requests.map((request) => [
    request.id?.sequence,
    request.lowestUnansweredSequence,
    request.cutoff,
    request.afterTimestamp,
  ]);
  assert.deepEqual(
    actual,
    [1n, 1n, 1n, 2n].map((sequence) => [sequence, sequence, cutoff, readTimestamp]),
  );
  assert.deepEqual(requests[0]?.id, requests[2]?.id);
});

test("an unanswered write keeps the lowest unanswered sequence", async () => {
  const lowestSequences: bigint[] = [];
  proxy.interceptMethod(methods.write, async (request, forwardCall) => {
    if (lowestSequences.push(request.lowestUnansweredSequence) === 1) {
      await client.put(key, value);
    }
    return forwardCall();
  });
  await client.put(key, value);
  await client.put(key, value);
  assert.deepEqual([lowestSequences[1], lowestSequences.at(-1)], [1n, 3n]);
});

test("a refusal after an unknown outcome is certain only if the cluster records it", async () => {
  for (const [code, expectedCode] of [
    ["SEALED", "SEALED"],
    ["DISK_FULL", "OUTCOME_UNKNOWN"],
    ["PERMISSION_DENIED", "OUTCOME_UNKNOWN"],
  ] as const) {
    const requests = proxy.failWrites("OUTCOME_UNKNOWN", code);
    const error = await client.deleteRange(span).catch((error) => error);
    assert.deepEqual([error.code, error.mayHaveApplied, error.details.cutoff], [expectedCode, code !== expectedCode, requests[0]?.cutoff]);
  }
});

test("an expired write takes the required ID timestamp only if no attempt was applied", async () => {
  const timestamp = BigInt(Date.now()) * 1_000_000n + 1n;
  for (const firstCode of ["UNAVAILABLE", "OUTCOME_UNKNOWN"] as const) {
    const idTimestamps: unknown[] = [];
    proxy.interceptMethod(methods.write, (request, forwardCall) => {
      const code = [firstCode, "REQUEST_EXPIRED" as const][idTimestamps.push(request.id?.timestamp) - 1];
      return code ? injectFailure(code, { timestamp }) : forwardCall();
    });
    const { code } = await client.put(key, value).catch((error) => error);
    assert.deepEqual([code, idTimestamps.includes(timestamp)], firstCode === "UNAVAILABLE" ? [undefined, true] : [firstCode, false]);
  }
});

test("a slow response ends a call whose later attempt is silent", async () => {
  let releaseFirst: (() => void) | undefined;
  proxy.interceptMethod(methods.write, async (_, forwardCall) => {
    await new Promise<void>((resolve) => {
      releaseFirst?.();
      releaseFirst ??= resolve;
    });
    return forwardCall();
  });
  const { commitTimestamp } = await client.put(key, value);
  assert.equal((await db.get(key))?.timestamp, commitTimestamp);
});

test("closing the client leaves a write unknown, but not a purge whose claim is unconfirmed", async () => {
  for (const [options, code] of [
    [{}, "OUTCOME_UNKNOWN"],
    [{ name: "unconfirmed" }, "UNAVAILABLE"],
  ] as const) {
    const closing = await connectClient([proxy.address]);
    const claimFlags: boolean[] = [];
    proxy.interceptMethod(methods.write, (request) => {
      claimFlags.push(request.purge?.claimsOnly ?? false);
      closing.close();
      return new Promise(() => {});
    });
    await assert.rejects(closing.deleteRange(span, options), { code });
    assert.deepEqual(claimFlags, ["name" in options]);
  }
});

test("a named purge is refused only if its name is unchanged", async (context) => {
  for (const [firstCode, laterCode, expectedCode] of [
    ["OVERLOADED", "OVERLOADED", "OVERLOADED"],
    ["OVERLOADED", "PERMISSION_DENIED", "PERMISSION_DENIED"],
    ["UNAVAILABLE", "OVERLOADED", "UNAVAILABLE"],
    ["UNAVAILABLE", "PERMISSION_DENIED", "UNAVAILABLE"],
    ["OUTCOME_UNKNOWN", "PERMISSION_DENIED", "UNAVAILABLE"],
    [undefined, "OVERLOADED", "UNAVAILABLE"],
    [undefined, "PERMISSION_DENIED", "UNAVAILABLE"],
  ] as const) {
    const requests = proxy.failWrites(firstCode, laterCode);
    context.mock.method(Retry.prototype, "getRemainingMs", () => (requests.length < 2 ? 30_000 : 0));
    await assert.rejects(client.deleteRange(span, { name: "refused" }), { code: expectedCode });
    context.mock.reset();
  }
});

test("a named purge releases its claim only after a certain refusal", async () => {
  for (const [codes, expectedSteps, expectedCode] of [
    [[undefined, "DISK_FULL"], ["claim", "write", "release"], "DISK_FULL"],
    [[undefined, "DISK_FULL", "PERMISSION_DENIED"], ["claim", "write", "release"], "UNAVAILABLE"],
    [[undefined, "OUTCOME_UNKNOWN", "DISK_FULL"], ["claim", "write", "write"], "OUTCOME_UNKNOWN"],
    [["ABORTED", "DISK_FULL"], ["claim", "claim", "release"], "DISK_FULL"],
  ] as const) {
    const requests = proxy.failWrites(...codes);
    await assert.rejects(client.deleteRange(span, { name: `released after ${codes}` }), { code: expectedCode });
    assert.deepEqual(
      requests.map(({ purge }) => (purge?.releasesClaim ? "release" : purge?.claimsOnly ? "claim" : "write")),
      expectedSteps,
    );
  }
});

test("a refused run frees only a name that it has claimed itself", async () => {
  for (const codes of [["DISK_FULL"], ["OUTCOME_UNKNOWN", "DISK_FULL"]] as const) {
    await putKeys(db);
    const name = `failed with ${codes}`;
    const runIds: unknown[] = [];
    for (const code of codes) {
      const requests = proxy.failWrites(undefined, code, code === "OUTCOME_UNKNOWN" ? "DISK_FULL" : undefined);
      await assert.rejects(client.deleteRange(span, { name }), { code });
      runIds.push(...requests.map(({ purge }) => purge?.runId));
    }
    await putKeys(db);
    await db.deleteRange(span, { name });
    assert.deepEqual(await listKeys(db), codes[0] === "OUTCOME_UNKNOWN" ? keys : []);
    assert.equal(new Set(runIds).size, codes.length);
  }
});

test("a cutoff is requested again within its time limit", async () => {
  let callCount = 0;
  proxy.interceptMethod(methods.getTimestamp, (_, forwardCall) => (++callCount === 1 ? injectFailure("OUTCOME_UNKNOWN") : forwardCall()));
  await putKeys(db);
  await client.deleteRange(span);
  assert.deepEqual(await listKeys(db), []);
});

test("a purge continues with the endpoint that fixes its cutoff", async () => {
  const proxies = [proxy, await CallProxy.start(address)];
  let isolated: CallProxy | undefined;
  for (const current of proxies) {
    current.interceptMethod(methods.getTimestamp, (_, forwardCall) => {
      isolated ??= current;
      isolated.failWrites("INVALID_ARGUMENT");
      return current === isolated ? new Promise(() => {}) : forwardCall();
    });
  }
  await putKeys(db);
  await (await connectClient(proxies.map(({ address }) => address))).deleteRange(span);
  assert.deepEqual(await listKeys(db), []);
});

test("a cutoff that arrives after its time limit is discarded", async (context) => {
  proxy.interceptMethod(methods.getTimestamp, async (_, forwardCall) => {
    const [response, laterTime] = [await forwardCall(), performance.now() + 20_001];
    context.mock.method(performance, "now", () => laterTime);
    return response;
  });
  await putKeys(db);
  await assert.rejects(client.deleteRange(span), { code: "CUTOFF_TIMEOUT" });
  assert.deepEqual(await listKeys(db), keys);
});

test("a purge with a seal has a fence that a later removal of the seal makes stale", async () => {
  const sealed = Span.fromTuple(["sealed"]);
  const tokens = new Set<unknown>();
  proxy.interceptMethod(methods.write, async (request, forwardCall) => {
    if (tokens.add(request.purge?.fence?.token).size === 1) {
      await db.seals.removeAll(sealed);
    }
    return forwardCall();
  });
  await client.deleteRange(sealed, { seal: true });
  assert.ok(tokens.size > 1);
  await assert.rejects(db.put(["sealed", 1], value), { code: "SEALED" });
});

test("a refusal after a stale fence is certain, unless an earlier attempt may have applied", async () => {
  for (const [codes, expectedCode] of [
    [["STALE_FENCE", "PRECONDITION_FAILED"], "PRECONDITION_FAILED"],
    [["UNAVAILABLE", "STALE_FENCE", "PRECONDITION_FAILED"], "OUTCOME_UNKNOWN"],
  ] as const) {
    const remainingCodes = [...codes];
    proxy.interceptMethod(methods.setRetention, () => injectFailure(remainingCodes.shift() ?? "INVALID_ARGUMENT"));
    await assert.rejects(client.retention.set(span, 3600, { ifPolicyId: "policy" }), { code: expectedCode });
  }
});

test("a change of a hold keeps its fence, and is unknown after any retry", async () => {
  const fences: unknown[] = [];
  proxy.interceptMethod(methods.createHold, ({ fence }) => injectFailure(fences.push(fence) === 1 ? "UNAVAILABLE" : "PERMISSION_DENIED"));
  await assert.rejects(client.holds.create("case", span), { code: "OUTCOME_UNKNOWN" });
  assert.ok(fences[0]);
  assert.deepEqual(fences[1], fences[0]);
  await assert.rejects(client.holds.create("case", span), { code: "PERMISSION_DENIED" });
});

test("a cluster of an earlier release gets no field or method that it lacks", async () => {
  const requests = proxy.failWrites();
  proxy.interceptMethod(methods.getRoutes, async (_, forwardCall) => ({ ...(await forwardCall()), clusterVersion: 2, apiVersion: 0 }));
  for (const batch of [new Batch().add(key, 1), new Batch().put(key, value).requireAbsent([1]).requireAbsent([2])]) {
    await assert.rejects(client.write(batch), { code: "INVALID_ARGUMENT", message: /need cluster version 3/ });
  }
  assert.deepEqual(requests, []);
  await client.write(new Batch().put(key, value).requireAbsent([1]));
  for (const options of [{}, { clusterId: db.clusterId }]) {
    await assert.rejects(connectClient([proxy.address], options), { message: /has API version 0/ });
  }
  proxy.interceptMethod(methods.setRetention, () => Promise.reject({ code: status.UNIMPLEMENTED, details: "unknown service" }));
  await assert.rejects(client.retention.set(span, 60), { code: "PRECONDITION_FAILED", message: /upgrade every node/ });
});
