import { copyBytes } from "./arguments";
import { createArgumentError } from "./errors";
import type * as kv from "./generated/api/tidemarkpb/kv";
import { pack, type Tuple } from "./tuples";

/** Bytes, or a tuple. A string is refused, because it could mean either. */
export type Key = Uint8Array | Tuple;

const MAX_KEY_BYTES = 8 << 10;
const NO_BYTES = Buffer.alloc(0);

export function encodeKey(parameter: string, key: Key, maxBytes = MAX_KEY_BYTES): Buffer {
  const encoded = copyBytes(parameter, Array.isArray(key) ? pack(key) : key, maxBytes);
  if (encoded.length === 0) {
    throw createArgumentError(`${parameter} is empty`);
  }
  return encoded;
}

/** A range of keys. */
export class Span {
  /** Stands for an absent bound. undefined and empty keys are refused, since they may be missing values. */
  static readonly UNBOUNDED: unique symbol = Symbol("UNBOUNDED");

  /** The inclusive bound, or empty if there is none. */
  readonly start: Buffer;
  /** The exclusive bound, or empty if there is none. */
  readonly end: Buffer;

  constructor(start: Key | typeof Span.UNBOUNDED, end: Key | typeof Span.UNBOUNDED) {
    // The successor of the longest key is a valid bound.
    this.start = start === Span.UNBOUNDED ? NO_BYTES : encodeKey("start", start, MAX_KEY_BYTES + 1);
    this.end = end === Span.UNBOUNDED ? NO_BYTES : encodeKey("end", end, MAX_KEY_BYTES + 1);
    if (this.end.length > 0 && this.start.compare(this.end) >= 0) {
      throw createArgumentError(`start 0x${this.start.toString("hex", 0, 50)} is not below end 0x${this.end.toString("hex", 0, 50)}`);
    }
  }

  /** Returns the span of the tuple and of every tuple that extends it. */
  static fromTuple(elements: Tuple): Span {
    const start = encodeKey("elements", pack(elements));
    return new Span(start, Buffer.concat([start, Buffer.of(0xff)]));
  }

  /** Returns the span of the keys that begin with prefix. "t/12" also covers "t/123", so include the separator. */
  static fromPrefix(prefix: Uint8Array): Span {
    const start = encodeKey("prefix", copyBytes("prefix", prefix, MAX_KEY_BYTES));
    const index = start.findLastIndex((byte) => byte !== 0xff);
    return new Span(start, index < 0 ? Span.UNBOUNDED : Buffer.concat([start.subarray(0, index), Buffer.of(start.readUInt8(index) + 1)]));
  }
}

export function encodeSpan(span: Span): kv.Span {
  if (!(span instanceof Span)) {
    throw createArgumentError(`span has the type ${typeof span}, expected a Span`);
  }
  const { start, end } = span;
  return { start: Buffer.from(start), end: Buffer.from(end), unboundedStart: start.length === 0, unboundedEnd: end.length === 0 };
}

export function decodeSpan(span: kv.Span | undefined): Span {
  const { start = NO_BYTES, end = NO_BYTES, unboundedStart, unboundedEnd } = span ?? {};
  return new Span(unboundedStart ? Span.UNBOUNDED : start, unboundedEnd ? Span.UNBOUNDED : end);
}
