import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import path from "node:path";
import { test } from "node:test";

import { Span, tuples } from "../src";

interface VectorElement {
  type: "null" | "bytes" | "string" | "int64" | "uint64" | "float32" | "float64" | "bool" | "uuid" | "tuple";
  text?: string;
  elements?: VectorElement[];
}

const vectors: { valid: { key: string; elements: VectorElement[] }[]; invalid: { key: string; error: string }[] } = JSON.parse(
  readFileSync(path.join(__dirname, "../../../../tuple/testdata/vectors.json"), "utf8"),
);

function parseElement({ type, text = "", elements = [] }: VectorElement): tuples.Element {
  const float = Number(text.replace("inf", "Infinity"));
  return {
    null: () => null,
    bytes: () => Buffer.from(text, "hex"),
    string: () => text,
    int64: () => BigInt(text),
    uint64: () => BigInt(text),
    float32: () => new tuples.Float32(float),
    float64: () => new tuples.Float64(float),
    bool: () => text === "true",
    uuid: () => new tuples.Uuid(text),
    tuple: () => elements.map(parseElement),
  }[type]();
}

test("the valid vectors round-trip", () => {
  assert.ok(vectors.valid.length > 0);
  for (const vector of vectors.valid) {
    const elements = vector.elements.map(parseElement);
    assert.equal(tuples.pack(elements).toString("hex"), vector.key);
    assert.deepEqual(tuples.unpack(Buffer.from(vector.key, "hex")), elements);
  }
});

test("the invalid vectors are refused", () => {
  for (const { key, error } of [...vectors.invalid, { key: "02c000", error: "not UTF-8" }]) {
    assert.throws(() => tuples.unpack(Buffer.from(key, "hex")), { code: "INVALID_ARGUMENT", message: new RegExp(error) });
  }
});

test("a number is the same element as its bigint", () => {
  const numbers = [0, -0, 255, -256, Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER];
  assert.deepEqual(tuples.unpack(tuples.pack(numbers)), numbers.map(BigInt));
});

test("unsupported elements are refused", () => {
  const cycle: unknown[] = [];
  cycle.push(cycle);
  for (const element of [
    undefined,
    1.5,
    NaN,
    2 ** 53,
    2n ** 64n,
    -(2n ** 63n) - 1n,
    "\ud800",
    {},
    new tuples.Float32(1e300),
    cycle,
    tuples.COMMIT_TIMESTAMP,
  ]) {
    assert.throws(() => tuples.pack([element as never]), { code: "INVALID_ARGUMENT" });
  }
});

test("a prefix that ends in 0xFF has the right end", () => {
  assert.deepEqual(Span.fromPrefix(Buffer.of(1, 0xff)), new Span(Buffer.of(1, 0xff), Buffer.of(2)));
  assert.deepEqual(Span.fromPrefix(Buffer.of(0xff)), new Span(Buffer.of(0xff), Span.UNBOUNDED));
});
