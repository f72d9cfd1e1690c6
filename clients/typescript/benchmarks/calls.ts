// usage: node dist/benchmarks/calls.js ENDPOINT
// Prints the rate and the client's CPU time of each kind of call. It writes and purges the keys of the tuple ("benchmark").
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";

import { Batch, Client, Span } from "../src";

const ROW_COUNT = 20_000;
const [WARMUP_MS, DURATION_MS] = [500, 1000];

async function measureCalls(name: string, callerCount: number, makeCall: (index: number) => Promise<unknown>): Promise<void> {
  for (const durationMs of [WARMUP_MS, DURATION_MS]) {
    const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
    let callCount = 0;
    const repeatCalls = async (): Promise<void> => {
      while (performance.now() - startTime < durationMs) {
        await makeCall(callCount++ % ROW_COUNT);
      }
    };
    await Promise.all(Array.from({ length: callerCount }, repeatCalls));
    if (durationMs === DURATION_MS) {
      const [{ user, system }, rate] = [process.cpuUsage(startUsage), (callCount * 1000) / (performance.now() - startTime)];
      console.log(`${name}, ${callerCount} callers: ${rate.toFixed(0)} calls/s, ${((user + system) / callCount).toFixed(0)} µs of CPU`);
    }
  }
}

async function runBenchmarks(db: Client): Promise<void> {
  const [span, value, largeValue, batch] = [Span.fromTuple(["benchmark", "rows"]), randomBytes(100), randomBytes(1 << 20), new Batch()];
  for (let index = 0; index < ROW_COUNT; index++) {
    batch.put(["benchmark", "rows", index], value);
  }
  const { commitTimestamp } = await db.write(batch);
  await measureCalls(`watch ${ROW_COUNT} puts`, 1, async () => {
    let putCount = 0;
    for await (const { type } of db.watch(span, { fromTimestamp: commitTimestamp - 1n, untilTimestamp: commitTimestamp })) {
      putCount += Number(type === "put");
    }
    assert.equal(putCount, ROW_COUNT);
  });
  for (const callerCount of [64, 1]) {
    await measureCalls("get", callerCount, async (index) => assert.ok((await db.get(["benchmark", "rows", index]))?.value.equals(value)));
    await measureCalls("put", callerCount, (index) => db.put(["benchmark", "puts", index], value));
  }
  for (const limit of [50, 1000]) {
    await measureCalls(`scan ${limit} rows`, 1, async () => assert.equal((await db.scanPage(span, { limit })).rows.length, limit));
  }
  await measureCalls("put 1 MiB", 1, () => db.put(["benchmark", "large"], largeValue));
  await measureCalls("get 1 MiB", 1, async () => assert.ok((await db.get(["benchmark", "large"]))?.value.equals(largeValue)));
  await db.deleteRange(Span.fromTuple(["benchmark"]));
}

void Client.connect(process.argv.slice(2), { cutoffTimeoutMs: 20_000 }).then((db) => runBenchmarks(db).finally(() => db.close()));
