import assert from "node:assert/strict";
import { test } from "node:test";

import { Batch, type Client, Span } from "../src";
import { SessionToken } from "../src/session";
import { connectClient, key, span, startCluster } from "./cluster";

const value = Buffer.from("value");

function getMinTimestamp(clusterId: bigint, text: string, key: Buffer): bigint {
  const token = new SessionToken(clusterId);
  token.mergeToken(text);
  return token.createField({ key }).minTimestamp;
}

test("sessions", async (context) => {
  const db = await connectClient([startCluster()]);

  await context.test("each result raises its session", async () => {
    const put = await db.put(key, value);
    const purge = await db.deleteRange(span);
    const calls: ((session: Client) => Promise<unknown>)[] = [
      (session) => assert.rejects(session.write(new Batch().put(key, value).requireTimestamp(key, put.commitTimestamp))),
      (session) => session.get(key),
      (session) => session.scanPage(span),
      (session) => session.multiGet([key]),
      (session) => session.multiScan([span], { limit: 1 }),
      (session) => session.receipts.getById(purge.purgeId),
      (session) => session.receipts.list({ span }).next(),
      async (session) => {
        for await (const event of session.watch(span, { fromTimestamp: put.commitTimestamp })) {
          if (event.type === "deleteRange") {
            break;
          }
        }
      },
      (session) => session.put(key, value),
      (session) => session.deleteRange(span),
    ];
    for (const [index, call] of calls.entries()) {
      const session = db.startSession();
      await call(session);
      assert.ok(getMinTimestamp(db.clusterId, session.getSessionToken(), key) >= purge.commitTimestamp, `call ${index}`);
      assert.equal(getMinTimestamp(db.clusterId, session.getSessionToken(), Buffer.from("other")), 0n);
    }
  });

  await context.test("a token continues a session", async () => {
    const [writer, batch] = [db.startSession(), new Batch()];
    for (let index = 0; index < 1500; index++) {
      batch.put(Buffer.from(`paged/${index}`), value);
    }
    await writer.write(batch);
    const reader = db.startSession(writer.getSessionToken());
    assert.deepEqual((await reader.get(Buffer.from("paged/7"), { usesSession: true }))?.value, value);
    let rowCount = 0;
    for await (const _ of reader.scan(Span.fromPrefix(Buffer.from("paged/")), { usesSession: true })) {
      rowCount++;
    }
    assert.equal(rowCount, 1500);
  });

  await context.test("a session read sends its token", async () => {
    const token = new SessionToken(db.clusterId);
    token.observeResponse({ key }, { readTimestamp: 1n << 62n });
    const session = db.startSession(token.encodeToken());
    await session.get(key);
    await assert.rejects(session.get(key, { usesSession: true }), /min_timestamp/);
    await assert.rejects(session.scanPage(Span.fromPrefix(key), { usesSession: true }), /min_timestamp/);
  });

  await context.test("invalid use is refused", async () => {
    await assert.rejects(db.get(key, { usesSession: true }), /no session/);
    for (const token of ["", "%", "_w", "A".repeat(3801)]) {
      assert.throws(() => db.startSession(token), { code: "INVALID_ARGUMENT" });
    }
    assert.throws(() => db.startSession(new SessionToken(db.clusterId ^ 2n).encodeToken()), { code: "PRECONDITION_FAILED" });
  });
});

test("a token matches a list of keys", () => {
  let state = 1;
  const drawNumber = (limit: number): number => {
    state = (state * 48271) % 2147483647;
    return state % limit;
  };
  for (let round = 0; round < 100; round++) {
    const [token, expected] = [new SessionToken(1n), Array.from({ length: 40 }, () => 0)];
    for (let step = 0; step < 30; step++) {
      const [start, timestamp] = [drawNumber(40), 1 + drawNumber(20)];
      const end = Math.min(start + 1 + drawNumber(8), 40);
      const bounds = { start: start ? Buffer.of(start) : Buffer.of(), end: end < 40 ? Buffer.of(end) : Buffer.of() };
      token.observeResponse({ span: bounds }, { readTimestamp: BigInt(timestamp) });
      expected.splice(start, end - start, ...expected.slice(start, end).map((old) => Math.max(old, timestamp)));
      const actual = expected.map((_, index) => Number(token.createField({ key: Buffer.of(index) }).minTimestamp));
      assert.deepEqual(actual, expected);
    }
  }
});

test("a coarse token lowers no timestamp", () => {
  const keys = Array.from({ length: 3000 }, (_, index) =>
    Buffer.from(`${100_000 + 2 * index}${"\xff".repeat((index % 2) * 200)}`, "latin1"),
  );
  const token = new SessionToken(1n);
  for (const [index, key] of keys.entries()) {
    token.observeResponse({ key }, { readTimestamp: BigInt(index) });
  }
  const text = token.encodeToken();
  assert.ok(keys.every((key, index) => getMinTimestamp(1n, text, key) >= index));
  assert.equal(getMinTimestamp(1n, text, keys[2997] as Buffer), 2997n);
});
