import { checkCount, checkFlag, checkOptions, encodeOptionalTimestamp, type Timestamp } from "./arguments";
import type { Binding } from "./binding";
import type { Connection } from "./connection";
import { createArgumentError } from "./errors";
import type * as kv from "./generated/api/tidemarkpb/kv";
import { methods } from "./methods";
import type { SessionToken } from "./session";
import { decodeSpan, encodeSpan, type Span } from "./span";

export const DEFAULT_PAGE_ROW_COUNT = 1000;
/** Of keys and values. A response ends at 1 MiB, which includes their encoding. */
const MAX_PAGE_BYTES = 1_000_000;

/** The visible version of a key. */
export interface Row {
  key: Buffer;
  value: Buffer;
  /** The commit timestamp of its write, in Unix nanoseconds. */
  timestamp: bigint;
}

export interface Page {
  rows: Row[];
  /** Pass it to the read of remainingSpan. */
  readTimestamp: bigint;
  /** undefined after the last page. */
  remainingSpan: Span | undefined;
}

export interface ReadOptions {
  /** By default, a read sees every write acknowledged earlier. */
  readTimestamp?: Timestamp | undefined;
}

export interface SessionReadOptions extends ReadOptions {
  /** On a result of startSession: one round trip to any replica, which may lack other sessions' recent writes and purges. */
  usesSession?: boolean | undefined;
}

interface StrictReadOptions extends ReadOptions {
  /** A latest read of several shards returns the rows of one instant, and times out if they keep changing. */
  strict?: boolean | undefined;
}

interface MultiReadOptions extends ReadOptions {
  /** Each key or span is a separate latest read. That takes the time of one read, but can return only a part of a batch. */
  unordered?: boolean | undefined;
}

export interface MultiGetOptions extends StrictReadOptions, MultiReadOptions {}

export interface MultiScanOptions extends MultiReadOptions, Pick<ScanOptions, "reverse" | "keysOnly"> {
  /** The most rows of each span. */
  limit: number;
}

export interface ScanOptions extends StrictReadOptions, SessionReadOptions {
  /** The most rows to return. */
  limit?: number | undefined;
  reverse?: boolean | undefined;
  /** The values are empty. */
  keysOnly?: boolean | undefined;
  /** Only the rows with a higher timestamp. */
  writtenAfter?: Timestamp | undefined;
}

/** Returns one page of each span. */
export async function scanSpans(connection: Connection, spans: readonly Span[], options: MultiScanOptions): Promise<Page[]> {
  checkOptions(options, "readTimestamp", "limit", "reverse", "keysOnly", "unordered");
  if (!Array.isArray(spans)) {
    throw createArgumentError(`spans has the type ${typeof spans}, expected an array of spans`);
  }
  const { binding } = connection;
  const request = {
    spans: Array.from(spans, (span) => encodeSpan(span)),
    readTimestamp: encodeOptionalTimestamp("readTimestamp", options.readTimestamp),
    limit: checkCount("limit", options.limit, 2 ** 32 - 1),
    reverse: checkFlag("reverse", options.reverse),
    keysOnly: checkFlag("keysOnly", options.keysOnly),
    unordered: checkFlag("unordered", options.unordered),
  };
  const response = await connection.readMessage(methods.multiScan, request, binding);
  binding.observeTimestamp(response.readTimestamp);
  return response.pages.map(({ rows, readTimestamp, remainingSpan }) => ({
    rows,
    readTimestamp,
    remainingSpan: remainingSpan && decodeSpan(remainingSpan),
  }));
}

/** The progress of a scan, which reads one cluster at one timestamp. */
export class Scan {
  private readonly binding: Binding;
  private readonly request: Partial<kv.ScanRequest>;
  private remainingCount: number;
  /** Only the first request has the session. */
  private token: SessionToken | undefined;

  constructor(
    private readonly connection: Connection,
    span: Span,
    options: ScanOptions,
  ) {
    checkOptions(options, "readTimestamp", "strict", "limit", "reverse", "keysOnly", "writtenAfter", "usesSession");
    this.binding = connection.binding;
    this.token = checkFlag("usesSession", options.usesSession) ? connection.getSessionToken() : undefined;
    this.remainingCount = options.limit === undefined ? Infinity : checkCount("limit", options.limit, 2 ** 32 - 1);
    this.request = {
      span: encodeSpan(span),
      readTimestamp: encodeOptionalTimestamp("readTimestamp", options.readTimestamp),
      writtenAfter: encodeOptionalTimestamp("writtenAfter", options.writtenAfter),
      reverse: checkFlag("reverse", options.reverse),
      keysOnly: checkFlag("keysOnly", options.keysOnly),
      strict: checkFlag("strict", options.strict),
    };
  }

  /** Returns the next rowCount rows, or fewer at the scan's end or at about 1 MiB. */
  async readPage(rowCount: number): Promise<Page> {
    const limit = Math.min(rowCount, this.remainingCount);
    // Behind many deleted rows, a response can be short or empty.
    for (let rows: Row[] = [], byteCount = 0; ;) {
      const { rows: newRows, readTimestamp, remainingSpan } = await this.readResponse({ limit: limit - rows.length });
      rows = rows.concat(newRows);
      byteCount = newRows.reduce((sum, { key, value }) => sum + key.length + value.length, byteCount);
      if (!remainingSpan || rows.length >= limit || byteCount >= MAX_PAGE_BYTES) {
        this.remainingCount -= rows.length;
        return { rows, readTimestamp, remainingSpan: remainingSpan && decodeSpan(remainingSpan) };
      }
    }
  }

  async *readPages(): AsyncGenerator<Page, void> {
    while (this.request.span && this.remainingCount > 0) {
      yield await this.readPage(DEFAULT_PAGE_ROW_COUNT);
    }
  }

  async *readRows(): AsyncGenerator<Row, void> {
    for await (const { rows } of this.readPages()) {
      for (const row of rows) {
        yield row;
      }
    }
  }

  async countRows(): Promise<number> {
    let rowCount = 0;
    while (this.request.span) {
      rowCount += (await this.readResponse({ countOnly: true })).rowCount;
    }
    return rowCount;
  }

  private async readResponse(fields: Partial<kv.ScanRequest>): Promise<kv.ScanResponse> {
    [this.request.session, this.token] = [this.token?.createField(this.request), undefined];
    const response = await this.connection.readMessage(methods.scan, Object.assign(this.request, fields), this.binding);
    this.binding.observeTimestamp(response.readTimestamp);
    this.request.span = response.remainingSpan;
    this.request.readTimestamp = response.readTimestamp;
    return response;
  }
}
