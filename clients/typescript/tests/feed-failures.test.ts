// Feeds over a scripted connection.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Binding } from "../src/binding";
import type { Connection } from "../src/connection";
import { readEvents, startEvents } from "../src/feed";
import * as feed from "../src/generated/api/tidemarkpb/feed";
import { Failure } from "../src/retry";

const TIMESTAMP = 1_800_000_000_000_000_000n;

/** Returns a feed that resolves TIMESTAMP, is refused by another cluster 20 times, and then ends. */
function openFeed(binding: Binding): ReturnType<typeof readEvents> {
  const mismatch = new Failure("UNAVAILABLE", "the address belongs to cluster 8, expected cluster 7");
  const streams = [[feed.WatchResponse.create({ resolvedTimestamp: TIMESTAMP }), mismatch], ...Array<Failure[]>(20).fill([mismatch])];
  const connection = { timeoutMs: 50, readStream: () => streams.shift() ?? [] };
  return readEvents(connection as unknown as Connection, binding, feed.WatchRequest.create(), undefined);
}

void test("a feed orders later writes after its timestamps", async () => {
  const binding = new Binding([7n]);
  await openFeed(binding).next();
  assert.equal(binding.highestTimestamp, TIMESTAMP);
});

void test("a feed ends once only another cluster answers", async () => {
  const events = openFeed(new Binding([7n]));
  await events.next();
  await assert.rejects(events.next(), { code: "CLUSTER_REPLACED" });
});

void test("a feed waits longer for a response that has timed out", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const timeouts: number[] = [];
  function* readStream(_method: unknown, _request: unknown, silenceMs: number): Generator<feed.WatchResponse | Failure> {
    const streamCount = timeouts.push(silenceMs);
    yield feed.WatchResponse.create({ resolvedTimestamp: TIMESTAMP + (streamCount < 4 ? 0n : 1n) });
    now += silenceMs;
    if (streamCount < 5) {
      yield new Failure("OUTCOME_UNKNOWN", "cancelled");
    }
  }
  const connection = { timeoutMs: 50, readStream } as unknown as Connection;
  for await (const event of readEvents(connection, new Binding([7n]), feed.WatchRequest.create(), undefined)) {
    assert.equal(event.type, "resolved");
  }
  assert.deepEqual(timeouts, [6000, 6000, 12_000, 24_000, 6000]);
});

for (const isIterated of [false, true]) {
  void test(`closing a feed ${isIterated ? "during" : "before"} its first iteration releases the calls that wait for its start`, async () => {
    const binding = new Binding([7n]);
    const connection = { timeoutMs: 50, readStream: () => [new Promise(() => {})] } as unknown as Connection;
    const events = startEvents(connection, binding, feed.WatchRequest.create(), undefined);
    if (isIterated) {
      void events.next();
    }
    await setImmediate();
    assert.equal(binding.feedStarts.size, 1);
    void events.return();
    await setImmediate();
    assert.equal(binding.feedStarts.size, 0);
  });
}
