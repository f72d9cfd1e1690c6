// Feeds over a scripted connection.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Binding } from "../src/binding";
import type { Connection } from "../src/connection";
import { readEvents } from "../src/feed";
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
