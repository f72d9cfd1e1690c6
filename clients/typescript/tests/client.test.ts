import assert from "node:assert/strict";
import { before, test } from "node:test";

import { Batch, Client, PurgeState, Span, tuples } from "../src";
import { RequestStream } from "../src/request-stream";
import { collectElements, connectClient, key, keys, listKeys, putKeys, span, startCluster, value } from "./cluster";

const address = startCluster();
let db: Client;
before(async () => {
  db = await connectClient([address]);
});

test("a purge across shards removes the rows, which stay readable at its cutoff", async () => {
  const { commitTimestamp } = await putKeys(db);
  assert.deepEqual(await db.get(key), { key, value, timestamp: commitTimestamp });
  const { cutoff, purgeId } = await db.deleteRange(span);
  assert.deepEqual(await listKeys(db), []);
  assert.deepEqual(await listKeys(db, { readTimestamp: cutoff }), keys);
  const [receipt] = await collectElements(db.receipts.list({ span }));
  assert.deepEqual([receipt?.id, receipt?.cutoff, receipt?.spans, receipt?.state], [purgeId, cutoff, [span], PurgeState.COMMITTED]);
  await assert.rejects(db.receipts.waitForErasure(purgeId, 50), { code: "UNAVAILABLE", message: /not reported erased/ });
});

test("waitForErasure returns the receipt of an erased purge", async () => {
  const client = await connectClient([startCluster("--history=1s", "--erasure-deadline=10s")]);
  const { purgeId } = await client.deleteRange(span, { seal: true });
  assert.equal((await client.receipts.waitForErasure(purgeId, 300_000)).state, PurgeState.ERASED);
});

test("a scan reads all of its pages at one timestamp", async () => {
  const [batch, pages] = [new Batch(), Span.fromTuple(["pages"])];
  for (let index = 0; index < 2500; index++) {
    batch.put(["pages", index], value);
  }
  const { commitTimestamp } = await db.write(batch);
  const rowCounts: number[] = [];
  for await (const { rows } of db.scanPages(pages)) {
    await db.put(["pages", 2500 + rowCounts.push(rows.length)], value);
  }
  assert.deepEqual(rowCounts, [1000, 1000, 500]);
  assert.equal(await db.countRows(pages), 2503);
  assert.equal((await collectElements(db.scan(pages, { limit: 1001 }))).length, 1001);
  assert.equal((await db.scanPage(pages, { writtenAfter: commitTimestamp })).rows.length, 3);
  const { rows, remainingSpan } = await db.scanPage(pages, { reverse: true, keysOnly: true, limit: 1 });
  assert.deepEqual(
    rows.map((row) => [tuples.unpack(row.key), row.value.length]),
    [[["pages", 2503n], 0]],
  );
  assert.equal(remainingSpan && (await db.countRows(remainingSpan)), 2502);
  assert.ok((await db.getUsage(pages)).rowCount > 0);
  assert.deepEqual(await db.listPartitions(pages, 1), [pages]);
});

test("values of 0 bytes to 4 MiB are written, read and watched", async () => {
  const values = [0, 30_000, 40_000, 4 << 20].map((length) => Buffer.alloc(length, "abc"));
  const sizes = Span.fromTuple(["sizes"]);
  const fromTimestamp = await db.getTimestamp(sizes);
  for (const [index, expected] of values.entries()) {
    await db.put(["sizes", index], new Uint8Array(expected));
    assert.deepEqual((await db.get(["sizes", index]))?.value, expected);
  }
  assert.deepEqual(
    (await collectElements(db.scan(sizes))).map((row) => row.value),
    values,
  );
  const events = await collectElements(db.watch(sizes, { fromTimestamp, untilTimestamp: await db.getTimestamp(sizes) }));
  assert.deepEqual(
    events.flatMap((event) => (event.type === "put" ? [event.value] : [])),
    values,
  );
});

test("concurrent calls share a stream, and each gets its own response", async (context) => {
  const startAttempt = context.mock.method(RequestStream.prototype, "startAttempt");
  while (startAttempt.mock.callCount() === 0) {
    await db.get(key);
  }
  const calls = Array.from({ length: 500 }, async (_, index) => {
    const expected = { key: tuples.pack(["stream", index]), value: Buffer.alloc(index, index) };
    const { commitTimestamp } = await db.put(expected.key, expected.value);
    assert.deepEqual(await db.get(expected.key), { ...expected, timestamp: commitTimestamp });
  });
  await Promise.all(calls);
  assert.ok(startAttempt.mock.callCount() > 1000);
});

test("a value can have the commit timestamp, and a failed add has its index", async () => {
  const { commitTimestamp } = await db.write(new Batch().putStamped(["stamped"], Buffer.alloc(9, 0xff), { valueOffset: 1 }));
  assert.equal((await db.get(["stamped"]))?.value.readBigUInt64BE(1), commitTimestamp);
  const error = await db.write(new Batch().put(key, value).add(["stamped"], 1)).catch((error) => error);
  assert.deepEqual([error.code, error.details.addIndex, error.details.preconditionIndex], ["PRECONDITION_FAILED", 1, undefined]);
  await assert.rejects(db.getCounter(["stamped"]), { code: "INVALID_ARGUMENT" });
});

test("an invalid cutoff, name, option or bound removes nothing", async () => {
  await putKeys(db);
  const cutoffs = [NaN, -1n, 0n, Date.now(), BigInt(Date.now()), "", "90d", 2n ** 64n, undefined, null, new Date(NaN), new Date(0)];
  for (const options of [
    ...cutoffs.map((cutoff) => ({ cutoff })),
    { name: "" },
    { name: undefined },
    { name: "\ud800" },
    { cutof: 1n },
    { seal: "no" },
    new Date(),
    1n,
    null,
    span,
  ]) {
    await assert.rejects(db.deleteRange(span, options as never), { code: "INVALID_ARGUMENT" });
  }
  for (const spans of [[], undefined, { start: key }]) {
    await assert.rejects(db.deleteRange(spans as never), { code: "INVALID_ARGUMENT" });
  }
  for (const bound of [undefined, null, [], Buffer.alloc(0)] as never[]) {
    assert.throws(() => new Span(key, bound), { code: "INVALID_ARGUMENT", message: /^end / });
    assert.throws(() => Span.fromPrefix(bound), { code: "INVALID_ARGUMENT" });
    assert.throws(() => Span.fromTuple(bound), { code: "INVALID_ARGUMENT" });
    assert.throws(() => db.scan(bound), { code: "INVALID_ARGUMENT", message: /^span / });
  }
  await db.deleteRange(span, { cutoff: new Date("1970-06-01") });
  assert.deepEqual(await listKeys(db), keys);
});

test("invalid endpoints and options are refused", async () => {
  for (const endpoints of [[], address, [""], ["127.0.0.1"], ["127.0.0.1:0"], [`http://${address}`], [undefined]]) {
    await assert.rejects(Client.connect(endpoints as never), { code: "INVALID_ARGUMENT" });
  }
  for (const options of [
    { timeoutMs: 0 },
    { cutoffTimeoutMs: NaN },
    { clusterId: 7 },
    { tls: {} },
    { credentials: {} },
    { credentials: null },
  ]) {
    await assert.rejects(Client.connect([address], options as never), { code: "INVALID_ARGUMENT" });
  }
});

test("strings are refused as keys, bounds and values", async () => {
  const text = "acme" as never;
  for (const call of [
    // @ts-expect-error The types refuse them too.
    async () => new Span("acme", "beta"),
    async () => new Span(key, text),
    async () => new Batch().requireAbsent(text),
    () => db.put(text, value),
    () => db.put(key, text),
    () => db.get(text),
    () => db.multiGet([text]),
  ]) {
    await assert.rejects(call, { code: "INVALID_ARGUMENT", message: /has the type string/ }, String(call));
  }
});

test("a request above gRPC's size limit is refused before it is sent", async () => {
  const batch = keys.slice(0, 5).reduce((batch, text) => batch.put(Buffer.from(text), Buffer.alloc(4 << 20)), new Batch());
  await assert.rejects(db.write(batch), { code: "INVALID_ARGUMENT", message: /^batch has 20971615 bytes/ });
  await assert.rejects(db.get(Buffer.alloc(18 << 20)), { code: "INVALID_ARGUMENT", message: /^key has 18874368 bytes/ });
  await assert.rejects(db.holds.release("x".repeat(18 << 20)), { code: "INVALID_ARGUMENT", message: /^the request has/ });
});

test("a write is not affected by later changes of its buffers or its batch", async () => {
  await putKeys(db);
  const [bounds, content] = [new Span(Buffer.from("k/9"), span.end), Buffer.from(value)];
  const batch = new Batch().deleteRange(bounds).put(key, content);
  const write = db.write(batch);
  bounds.start.write("k/0");
  content.fill(0);
  batch.deleteRange(span);
  await write;
  assert.deepEqual(await listKeys(db), keys.slice(0, 9));
  assert.deepEqual((await db.get(key))?.value, value);
});

test("a purge with the default cutoff is refused under the name of one with another cutoff", async () => {
  const { commitTimestamp } = await putKeys(db);
  await db.write(new Batch().deleteRange(span).setCutoff(commitTimestamp).setPurgeName("retention").describeCutoff("90 days"));
  await assert.rejects(db.deleteRange(span, { name: "retention" }), { code: "INVALID_ARGUMENT", message: /"90 days"/ });
});

test("only the rerun of a named purge needs no cutoff", async () => {
  const timingOut = await connectClient([address], { cutoffTimeoutMs: 1e-6 });
  await assert.rejects(timingOut.deleteRange(span, { name: "rerun" }), { code: "CUTOFF_TIMEOUT" });
  const first = await db.deleteRange(span, { name: "rerun" });
  assert.equal(first.alreadyRun, false);
  assert.deepEqual(await timingOut.deleteRange(span, { name: "rerun" }), { ...first, alreadyRun: true });
});

test("a named batch of point deletes applies once", async () => {
  const batch = new Batch().delete(key).setPurgeName("keys");
  const first = await db.write(batch);
  assert.ok(first.purgeId);
  await putKeys(db);
  assert.deepEqual(await db.write(batch), { ...first, alreadyRun: true });
  assert.deepEqual(await listKeys(db), keys);
});

test("a name of undefined seals nothing", async () => {
  await assert.rejects(db.seals.create(span, undefined as never), { code: "INVALID_ARGUMENT", message: /^name / });
  assert.deepEqual(await db.seals.list(span), []);
});

test("a seal across shards is listed whole", async () => {
  await db.seals.create(span, "closed");
  assert.deepEqual(await db.seals.list(span), [{ name: "closed", span }]);
  await db.seals.create(span);
  await db.seals.remove(span, "closed");
  await assert.rejects(db.put(key, value), { code: "SEALED" });
  await db.seals.removeAll(span);
  await db.put(key, value);
});

test("a hold has its span, and is released once", async () => {
  assert.deepEqual((await db.holds.create("case", span)).span, span);
  assert.deepEqual([await db.holds.release("case"), await db.holds.release("case")], [true, false]);
});

test("retention policies are set, listed and removed", async () => {
  const [tenant, channel] = [Span.fromTuple(["retained"]), Span.fromTuple(["retained", 1])];
  const policies = [await db.retention.set(tenant, 3600), await db.retention.set(channel, Infinity)];
  assert.deepEqual(
    policies.map((policy) => [policy.span, policy.keepSeconds]),
    [
      [tenant, 3600],
      [channel, Infinity],
    ],
  );
  await assert.rejects(db.retention.set(tenant, 60, { refuseShortening: true }), { code: "PRECONDITION_FAILED" });
  for (const keepSeconds of [0, 0.5, NaN, undefined]) {
    await assert.rejects(db.retention.set(tenant, keepSeconds as never), { code: "INVALID_ARGUMENT" });
  }
  assert.deepEqual(await collectElements(db.retention.list(tenant)), policies);
  await db.retention.remove(tenant);
  assert.deepEqual(await collectElements(db.retention.list(tenant)), policies.slice(1));
});

test("a signal ends a feed", async () => {
  const controller = new AbortController();
  const events = db.watch(span, { signal: controller.signal });
  assert.equal((await events.next()).value?.type, "resolved");
  const remainingEvents = collectElements(events);
  controller.abort();
  await assert.rejects(remainingEvents, { name: "AbortError" });
});

test("close ends a feed, and refuses later calls", async () => {
  const client = await connectClient([address]);
  const events = client.watch(span);
  await events.next();
  const remainingEvents = collectElements(events);
  client.close();
  await assert.rejects(remainingEvents, { code: "CLOSED" });
  for (const call of [
    () => client.put(key, value),
    () => client.get(key),
    () => client.deleteRange(span),
    () => client.holds.release("case"),
    () => client.receipts.waitForErasure("id"),
  ]) {
    await assert.rejects(call, { code: "CLOSED", mayHaveApplied: false }, String(call));
  }
});
