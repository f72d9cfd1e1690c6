// What a session has received. The token's format and limits are those of the Go client.
import { describeMismatch } from "./arguments";
import { createArgumentError, TidemarkError } from "./errors";
import type * as feed from "./generated/api/tidemarkpb/feed";
import * as kv from "./generated/api/tidemarkpb/kv";
import { type ListPurgesResponse, type Purge, PurgeState } from "./generated/api/tidemarkpb/purges";

const [MAX_SEGMENT_COUNT, MAX_BOUND_BYTES, MAX_TOKEN_LENGTH] = [2048, 128, 3800];

/** start is a key in latin1, which orders as bytes do and retains no buffer. timestamp applies up to the next start. */
interface Segment {
  start: string;
  timestamp: bigint;
}

/** An empty end means no bound. */
type Bounds = Pick<kv.Span, "start" | "end">;

/** The fields that name keys, in any request. */
type KeyFields = Partial<kv.GetRequest & kv.ScanRequest & kv.MultiGetRequest & kv.MultiScanRequest & kv.WriteRequest>;

function selectHigher(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}

function getKeyBounds(key: Buffer): Bounds {
  return { start: key, end: Buffer.concat([key, Buffer.of(0)]) };
}

function listBounds({ key, keys = [], span, spans = [], rangeDeletes = [], ...write }: KeyFields): Bounds[] {
  const conditions = [write.precondition, ...(write.preconditions ?? [])];
  const readKeys = [key, ...keys, ...conditions.map((condition) => condition?.key)].filter((key) => key?.length) as Buffer[];
  // The placeholder in a stamped key is above any timestamp.
  const written = (write.mutations ?? []).map(({ key, computation }) => ({
    start: key.subarray(0, computation?.keyTimestampOffset),
    end: getKeyBounds(key).end,
  }));
  return [...(span ? [span] : []), ...spans, ...rangeDeletes, ...readKeys.map(getKeyBounds), ...written];
}

/** Raises segments to minTimestamp, and joins the neighbors that then have the same timestamp. */
function joinSegments(segments: Segment[], minTimestamp = 0n): Segment[] {
  return segments
    .map(({ start, timestamp }) => ({ start, timestamp: selectHigher(timestamp, minTimestamp) }))
    .filter(({ timestamp }, index, raised) => timestamp !== raised[index - 1]?.timestamp);
}

function coarsenSegments(segments: Segment[]): Segment[] {
  const timestamps = BigUint64Array.from(new Set(segments.map(({ timestamp }) => timestamp))).sort();
  return joinSegments(segments, timestamps[timestamps.length >> 1]);
}

/** Returns a bound of at most MAX_BOUND_BYTES that is not below end. */
function shortenEnd(end: Buffer): string {
  if (end.length <= MAX_BOUND_BYTES) {
    return end.toString("latin1");
  }
  const prefix = end.toString("latin1", 0, MAX_BOUND_BYTES).replace(/\xff+$/, "");
  return prefix && prefix.slice(0, -1) + String.fromCharCode(prefix.charCodeAt(prefix.length - 1) + 1);
}

/** Maps keys to the lowest timestamp at which the session may read them. No operation lowers one, so it stays small by raising some. */
export class SessionToken {
  private segments: Segment[] = [{ start: "", timestamp: 0n }];

  constructor(private readonly clusterId: bigint) {}

  /** Returns the field that makes request, a get or a scan, a session read. */
  createField(request: KeyFields): kv.SessionRead {
    const overlapping = listBounds(request).flatMap(({ start, end }) =>
      this.segments.slice(...this.findSegments(start.toString("latin1"), end.toString("latin1"))),
    );
    return { clusterId: this.clusterId, minTimestamp: overlapping.map(({ timestamp }) => timestamp).reduce(selectHigher, 0n) };
  }

  /** Takes the response of any unary method, or the read timestamp of a failed precondition. */
  observeResponse(request: unknown, response: unknown): void {
    const result = response as Partial<Purge & ListPurgesResponse & kv.GetResponse>;
    if (result.purges) {
      for (const receipt of result.purges) {
        this.observeResponse(request, receipt);
      }
    } else if (result.state === undefined) {
      this.raiseKeys(request as KeyFields, result.commitTimestamp ?? result.readTimestamp ?? 0n);
    } else if (result.state !== PurgeState.GIVEN_UP) {
      // A given-up purge may have committed only on a predecessor.
      this.raiseKeys(response as KeyFields, result.commitTimestamp ?? 0n);
    }
  }

  observeFeed({ span }: feed.WatchRequest, { changes, resolvedTimestamp }: feed.WatchResponse): void {
    for (const change of changes) {
      this.raiseKeys(change, change.timestamp);
    }
    this.raiseKeys({ span }, resolvedTimestamp);
  }

  encodeToken(): string {
    for (let { segments } = this; ; segments = coarsenSegments(segments)) {
      const encoded = segments.map(({ start, timestamp }) => ({ start: Buffer.from(start, "latin1"), minTimestamp: timestamp }));
      const text = Buffer.from(kv.SessionToken.encode({ clusterId: this.clusterId, segments: encoded }).finish()).toString("base64url");
      if (text.length <= MAX_TOKEN_LENGTH) {
        return text;
      }
    }
  }

  mergeToken(text: string): void {
    if (typeof text !== "string" || text.length > MAX_TOKEN_LENGTH || !/^[\w-]+$/.test(text)) {
      throw describeMismatch("token", text, `a session token of at most ${MAX_TOKEN_LENGTH} characters`);
    }
    let decoded: kv.SessionToken;
    try {
      decoded = kv.SessionToken.decode(Buffer.from(text, "base64url"));
    } catch (error) {
      throw createArgumentError(`decode the session token: ${error}`);
    }
    const { clusterId, segments } = decoded;
    const isOrdered = segments.every(({ start }, index) => index === 0 || segments[index - 1]?.start.compare(start) === -1);
    if (segments[0]?.start.length !== 0 || !isOrdered) {
      throw createArgumentError(`the session token has ${segments.length} segments, expected ascending keys after an empty one`);
    }
    if (clusterId !== this.clusterId) {
      throw new TidemarkError("PRECONDITION_FAILED", `the session token is from cluster ${clusterId}, expected cluster ${this.clusterId}`);
    }
    for (const [index, { start, minTimestamp }] of segments.entries()) {
      this.raiseSpan({ start, end: segments[index + 1]?.start ?? Buffer.of() }, minTimestamp);
    }
  }

  private raiseKeys(fields: KeyFields, timestamp: bigint): void {
    for (const bounds of timestamp ? listBounds(fields) : []) {
      this.raiseSpan(bounds, timestamp);
    }
  }

  private raiseSpan(bounds: Bounds, minTimestamp: bigint): void {
    const [start, end, { segments }] = [bounds.start.toString("latin1", 0, MAX_BOUND_BYTES), shortenEnd(bounds.end), this];
    const [firstIndex, endIndex] = this.findSegments(start, end);
    const replacedIndex = Math.max(firstIndex - 1, 0);
    const before = segments.slice(replacedIndex, firstIndex + 1).filter((segment) => segment.start < start);
    const raised = joinSegments(segments.slice(firstIndex, endIndex), minTimestamp);
    const after = segments.slice(endIndex, endIndex + 1);
    (raised[0] as Segment).start = start;
    if (end && after[0]?.start !== end) {
      after.unshift({ start: end, timestamp: (segments[endIndex - 1] as Segment).timestamp });
    }
    segments.splice(replacedIndex, endIndex + 1 - replacedIndex, ...joinSegments([...before, ...raised, ...after]));
    while (this.segments.length > MAX_SEGMENT_COUNT) {
      this.segments = coarsenSegments(this.segments);
    }
  }

  /** Returns the range of the segments that overlap a span. */
  private findSegments(start: string, end: string): [number, number] {
    const firstIndex = this.segments.findLastIndex((segment) => segment.start <= start);
    const lastIndex = this.segments.findLastIndex((segment) => !end || segment.start < end);
    return [firstIndex, Math.max(firstIndex, lastIndex) + 1];
  }
}
