import { checkOptions, checkSize, checkText, copyBytes, describeMismatch, encodeTimestamp, type Timestamp } from "./arguments";
import { createArgumentError } from "./errors";
import * as kv from "./generated/api/tidemarkpb/kv";
import { encodeKey, encodeSpan, type Key, type Span } from "./span";
import { COMMIT_TIMESTAMP, packStamped, type StampedTuple } from "./tuples";

const [MAX_BATCH_BYTES, MAX_VALUE_BYTES, OPERATION_BYTES] = [16 << 20, 4 << 20, 16];
/** The start of 2020, which earlier clients send for every earlier time too. */
const AMBIGUOUS_CUTOFF = 1_577_836_800n * 10n ** 9n;

/** The offsets of eight 0xFF bytes, which become the big-endian commit timestamp. */
export interface TimestampOffsets {
  keyOffset?: number;
  valueOffset?: number;
}

/** Puts, deletes and adds on any shards, applied atomically. A key may appear once. Every method copies its arguments. */
export class Batch {
  private readonly mutations: kv.Mutation[] = [];
  /** As a node counts the operations against its limit. */
  private byteCount = 0;
  private readonly rangeDeletes: kv.Span[] = [];
  private readonly preconditions: Partial<kv.Precondition>[] = [];
  private cutoff = 0n;
  private purge: Partial<kv.PurgeOptions> | undefined;

  /** Stores value under key. The put survives the batch's own range deletes. */
  put(key: Key, value: Uint8Array): this {
    this.addMutation(encodePut(key, value));
    return this;
  }

  /**
   * Is put, with the commit timestamp in place of tuples.COMMIT_TIMESTAMP or at offsets. No two writes get the same key, and a reader
   * that scans above its last key misses none that has the timestamp directly after the scanned prefix.
   */
  putStamped(key: Uint8Array | StampedTuple, value: Uint8Array, offsets: TimestampOffsets = {}): this {
    checkOptions(offsets, "keyOffset", "valueOffset");
    if (Array.isArray(key) && key.includes(COMMIT_TIMESTAMP) && offsets.keyOffset === undefined) {
      const stamped = packStamped(key);
      return this.putStamped(stamped.key, value, { ...offsets, keyOffset: stamped.offset });
    }
    if (offsets.keyOffset === undefined && offsets.valueOffset === undefined) {
      throw createArgumentError("key has no COMMIT_TIMESTAMP, and offsets has neither keyOffset nor valueOffset");
    }
    const put = encodePut(key as Key, value);
    const keyTimestampOffset = checkOffset("keyOffset", offsets.keyOffset, put.key);
    const valueTimestampOffset = checkOffset("valueOffset", offsets.valueOffset, put.value);
    this.addMutation({ ...put, computation: { keyTimestampOffset, valueTimestampOffset } });
    return this;
  }

  /** Adds delta to the counter at key, which starts at zero. An overflow, or a value that is no counter, is PRECONDITION_FAILED. */
  add(key: Key, delta: number | bigint): this {
    if (typeof delta === "bigint" ? BigInt.asIntN(64, delta) !== delta : !Number.isSafeInteger(delta)) {
      throw describeMismatch("delta", delta, "a safe integer, or a bigint in [-2**63, 2**63)");
    }
    this.addMutation({ key: encodeKey("key", key), computation: { add: BigInt(delta) } });
    return this;
  }

  /** Removes key. */
  delete(key: Key): this {
    this.addMutation({ key: encodeKey("key", key), delete: true });
    return this;
  }

  /** Removes the versions in span at or below the batch's cutoff. */
  deleteRange(span: Span): this {
    const encoded = encodeSpan(span);
    this.rangeDeletes.push(encoded);
    this.byteCount += encoded.start.length + encoded.end.length + OPERATION_BYTES;
    return this;
  }

  /** Applies the batch only if the visible version of key has this timestamp. A batch has up to 100 preconditions. */
  requireTimestamp(key: Key, timestamp: bigint): this {
    this.preconditions.push({ key: encodeKey("key", key), ifTimestamp: encodeTimestamp("timestamp", timestamp) });
    return this;
  }

  /** Applies the batch only if key has no visible version. */
  requireAbsent(key: Key): this {
    this.preconditions.push({ key: encodeKey("key", key), ifAbsent: true });
    return this;
  }

  /** Replaces the default cutoff, which covers every write acknowledged before Client.write is called. */
  setCutoff(cutoff: Timestamp): this {
    this.cutoff = encodeTimestamp("cutoff", cutoff);
    return this.cutoff === AMBIGUOUS_CUTOFF ? this.setPurgeOptions({ isCutoffExact: true }) : this;
  }

  /** Names the range deletes and point deletes. A later write with the name returns the first result while its receipt is kept. */
  setPurgeName(name: string): this {
    return this.setPurgeOptions({ name: checkText("name", name) });
  }

  /** Says how a named batch's cutoff was chosen, such as "older than 90 days". A rerun needs the same description or cutoff. */
  describeCutoff(description: string): this {
    return this.setPurgeOptions({ cutoffArgument: checkText("description", description) });
  }

  /** Permits range deletes above the cluster's size and shard count limits. */
  allowLargePurge(): this {
    return this.setPurgeOptions({ allowLarge: true });
  }

  /** Atomically seals the spans and removes all of their rows. The batch must have only range deletes, and no cutoff. */
  sealSpans(): this {
    return this.setPurgeOptions({ seal: true });
  }

  /** @internal Returns a request that later changes of the batch do not affect. The time that it takes counts towards cutoffTimeoutMs. */
  createRequest(): kv.WriteRequest {
    const { mutations, rangeDeletes, preconditions, cutoff, purge, byteCount } = this;
    if (byteCount === 0) {
      throw createArgumentError("batch has no operations");
    }
    checkSize("batch", byteCount, MAX_BATCH_BYTES);
    // Every cluster version has the field for a single precondition.
    const precondition = preconditions.length === 1 ? preconditions[0] : undefined;
    const request = kv.WriteRequest.create({ cutoff, purge, precondition, preconditions: precondition ? [] : preconditions });
    return { ...request, mutations: mutations.slice(), rangeDeletes: rangeDeletes.slice() };
  }

  private addMutation(fields: kv.DeepPartial<kv.Mutation>): void {
    const mutation = kv.Mutation.create(fields);
    this.mutations.push(mutation);
    this.byteCount += mutation.key.length + mutation.value.length + OPERATION_BYTES;
  }

  private setPurgeOptions(options: Partial<kv.PurgeOptions>): this {
    this.purge = { ...this.purge, ...options };
    return this;
  }
}

function encodePut(key: Key, value: Uint8Array): { key: Buffer; value: Buffer } {
  return { key: encodeKey("key", key), value: copyBytes("value", value, MAX_VALUE_BYTES) };
}

function checkOffset(parameter: string, offset: number | undefined, bytes: Buffer): number | undefined {
  if (offset !== undefined && !(Number.isInteger(offset) && offset >= 0 && offset + 8 <= bytes.length)) {
    throw describeMismatch(parameter, offset, `the offset of 8 bytes within ${bytes.length}`);
  }
  return offset;
}
