import assert from "node:assert/strict";
import { test } from "node:test";

import { Span } from "../src";
import { connectClient, key, putKeys, span, startCluster } from "./cluster";

test("a multi-scan returns a page for each span", async () => {
  const db = await connectClient([startCluster()]);
  await putKeys(db);
  for (const unordered of [false, true]) {
    const pages = await db.multiScan([span, Span.fromPrefix(Buffer.from("absent/")), Span.fromPrefix(key)], {
      limit: 2,
      reverse: true,
      unordered,
    });
    assert.deepEqual(
      pages.map(({ rows }) => rows.map((row) => row.key.toString())),
      [["k/9", "k/8"], [], ["k/1"]],
    );
    assert.deepEqual(
      pages.map(({ remainingSpan }) => remainingSpan !== undefined),
      [true, false, false],
    );
    assert.deepEqual((await db.multiGet([key], { unordered })).rows[0]?.key, key);
  }
  await assert.rejects(db.multiScan([], { limit: 1 }), { code: "INVALID_ARGUMENT" });
});
