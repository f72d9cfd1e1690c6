// The order of a client's calls after its feeds' starts, and after the timestamps that it has received.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Batch, type Client, Span } from "../src";
import { Purge, PurgeState } from "../src/generated/api/tidemarkpb/purges";
import { methods } from "../src/methods";
import { collectElements, connectClient, key, span, startCluster, value } from "./cluster";
import { CallProxy } from "./proxies";

const address = startCluster();

// A CallProxy serves no feed, so the start of one stays unfinished until it is closed.

test("getTimestamp waits for the start of an earlier feed of its spans", async () => {
  const proxy = await CallProxy.start(address);
  const [client, otherSpan] = [await connectClient([proxy.address]), Span.fromPrefix(Buffer.from("other/"))];
  let requestCount = 0;
  proxy.interceptMethod(methods.getTimestamp, (_, forwardCall) => {
    requestCount++;
    return forwardCall();
  });
  const events = client.watch(span);
  const waitingCall = client.getTimestamp([otherSpan, span]);
  await client.getTimestamp(otherSpan);
  assert.equal(requestCount, 1);
  await events.return();
  assert.ok((await waitingCall) > 0n);
  client.close();
});

test("cutoffTimeoutMs includes the wait for a feed", async () => {
  const client = await connectClient([(await CallProxy.start(address)).address], { cutoffTimeoutMs: 1000 });
  client.watch(span);
  await assert.rejects(client.getTimestamp(span), { code: "CUTOFF_TIMEOUT", message: /has not started/ });
  client.close();
});

test("a stamped put waits for the start of an earlier feed of its final key", async () => {
  const proxy = await CallProxy.start(address);
  const [client, requests] = [await connectClient([proxy.address]), proxy.failWrites()];
  const batch = new Batch().putStamped(Buffer.concat([Buffer.from("stamped/"), Buffer.alloc(8, 0xff)]), value, { keyOffset: 8 });
  await client.write(batch);
  const events = client.watch(new Span(Buffer.from("stamped/\x01"), Buffer.from("stamped/\x7f")));
  const waitingCall = client.write(batch);
  await client.put(key, value);
  assert.equal(requests.length, 2);
  await events.return();
  await waitingCall;
  client.close();
});

/** Returns the afterTimestamp of the write that a new client sends after runCall. */
async function getAfterTimestamp(runCall: (client: Client, proxy: CallProxy) => Promise<unknown>): Promise<bigint | undefined> {
  const proxy = await CallProxy.start(address);
  const [client, requests] = [await connectClient([proxy.address]), proxy.failWrites()];
  await runCall(client, proxy);
  await client.put(Buffer.from("later"), value);
  return requests.at(-1)?.afterTimestamp;
}

test("a failed precondition orders later writes", async () => {
  const { commitTimestamp } = await (await connectClient([address])).put(key, value);
  const batch = new Batch().put(key, value).requireAbsent(key);
  assert.equal(await getAfterTimestamp((client) => assert.rejects(client.write(batch), { code: "PRECONDITION_FAILED" })), commitTimestamp);
});

test("a receipt orders later writes", async () => {
  const { commitTimestamp, purgeId } = await (await connectClient([address])).deleteRange(span, { name: "job" });
  assert.equal(await getAfterTimestamp((client) => client.receipts.getById(purgeId)), commitTimestamp);
  assert.equal(await getAfterTimestamp((client) => client.receipts.getByName("job")), commitTimestamp);
  assert.equal(await getAfterTimestamp((client) => collectElements(client.receipts.list({ span }))), commitTimestamp);
});

test("a given-up receipt does not order later writes", async () => {
  const afterTimestamp = await getAfterTimestamp((client, proxy) => {
    proxy.interceptMethod(methods.getPurge, async () => Purge.create({ commitTimestamp: 1n << 62n, state: PurgeState.GIVEN_UP }));
    return client.receipts.getById("id");
  });
  assert.equal(afterTimestamp, 0n);
});
