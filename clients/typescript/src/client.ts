import {
  checkCount,
  checkFlag,
  checkMilliseconds,
  checkOptions,
  checkUint64,
  describeMismatch,
  encodeOptionalTimestamp,
  type Timestamp,
} from "./arguments";
import { Batch } from "./batch";
import { Connection } from "./connection";
import { type Counter, parseCounter } from "./counter";
import { createArgumentError, TidemarkError } from "./errors";
import { type FeedEvent, readEvents, startEvents, type WatchOptions } from "./feed";
import { Holds } from "./holds";
import { methods } from "./methods";
import { Receipts } from "./receipts";
import { Retention } from "./retention";
import {
  DEFAULT_PAGE_ROW_COUNT,
  type MultiGetOptions,
  type MultiScanOptions,
  type Page,
  type ReadOptions,
  type Row,
  Scan,
  type ScanOptions,
  type SessionReadOptions,
  scanSpans,
} from "./scan";
import { Seals } from "./seals";
import { decodeSpan, encodeKey, encodeSpan, type Key, type Span } from "./span";
import type { Credentials } from "./tls";
import { Sequencer, Writer } from "./writer";

const MAX_MULTI_GET_KEY_COUNT = 1000;

export interface ClientOptions {
  /** For mutual TLS. Every server must have the common name "node". */
  credentials?: Credentials | undefined;
  /** Only this cluster and its successors serve the calls. The default is the cluster that answers at the start. */
  clusterId?: bigint;
  /** The limit of each call or page, retries included. The default is 30,000. */
  timeoutMs?: number | undefined;
  /** The time from the start of a call in which its default cutoff must be fixed. The default is 250. */
  cutoffTimeoutMs?: number | undefined;
}

/** A cutoff or name that is present but undefined is refused, since it may be a missing setting. */
export interface DeleteRangeOptions {
  /** The default covers every write acknowledged before the call. */
  cutoff?: Timestamp;
  /** See Batch.setPurgeName. */
  name?: string;
  /** See Batch.sealSpans. */
  seal?: boolean;
}

/** An acknowledged write. */
export interface WriteResult {
  commitTimestamp: bigint;
  /** It and purgeId are undefined unless the write has range deletes or a name. */
  cutoff: bigint | undefined;
  purgeId: string | undefined;
  /** This is the result of an earlier write with the same purge name, and nothing was written. */
  alreadyRun: boolean;
}

export interface PurgeResult extends WriteResult {
  cutoff: bigint;
  purgeId: string;
}

/**
 * A connection to one cluster, which concurrent calls share. It sends each call to one node, which forwards it, and retries on the
 * other endpoints. A write applies at most once. Calls fail with a TidemarkError.
 */
export class Client {
  readonly receipts: Receipts;
  readonly holds: Holds;
  readonly seals: Seals;
  readonly retention: Retention;
  private readonly writer: Writer;

  private constructor(
    private readonly connection: Connection,
    private readonly sequencer = new Sequencer(),
  ) {
    this.writer = new Writer(connection, sequencer);
    this.receipts = new Receipts(connection);
    this.holds = new Holds(connection, this.writer);
    this.seals = new Seals(connection, this.writer);
    this.retention = new Retention(connection, this.writer);
  }

  /** Connects to endpoints, the host:port of one or more nodes. */
  static async connect(endpoints: readonly string[], options: ClientOptions = {}): Promise<Client> {
    if (!Array.isArray(endpoints) || endpoints.length === 0) {
      throw describeMismatch("endpoints", endpoints, "a non-empty array of host:port");
    }
    checkOptions(options, "credentials", "clusterId", "timeoutMs", "cutoffTimeoutMs");
    const clusterId = "clusterId" in options ? checkUint64("clusterId", options.clusterId) : 0n;
    const timeoutMs = checkMilliseconds("timeoutMs", options.timeoutMs ?? 30_000, 600_000);
    const cutoffTimeoutMs = checkMilliseconds("cutoffTimeoutMs", options.cutoffTimeoutMs ?? 250, 60_000);
    const connection = new Connection(endpoints, options.credentials, clusterId, timeoutMs, Math.min(cutoffTimeoutMs, timeoutMs));
    try {
      await connection.findCluster();
    } catch (error) {
      connection.close();
      throw error;
    }
    return new Client(connection);
  }

  /** The cluster to which new calls are bound. It changes when the client follows a successor. */
  get clusterId(): bigint {
    return this.connection.binding.clusterId;
  }

  /**
   * Returns a client for one end user, which shares this one's connections and needs no closing. Its reads with usesSession return nothing
   * older than what it has received, or what the sessions of tokens had. A token of another cluster throws PRECONDITION_FAILED.
   */
  startSession(...tokens: string[]): Client {
    const connection = this.connection.startSession();
    for (const token of tokens) {
      connection.getSessionToken().mergeToken(token);
    }
    return new Client(connection, this.sequencer);
  }

  /** Returns what a result of startSession has received, for startSession in any process. It contains keys, unencrypted. */
  getSessionToken(): string {
    return this.connection.getSessionToken().encodeToken();
  }

  /** Ends the calls in progress, and releases the connections, which otherwise keep the process running. */
  close(): void {
    this.connection.close();
  }

  /** Stores value under key. */
  async put(key: Key, value: Uint8Array): Promise<WriteResult> {
    return this.write(new Batch().put(key, value));
  }

  /** Removes key. */
  async delete(key: Key): Promise<WriteResult> {
    return this.write(new Batch().delete(key));
  }

  /** Writes a batch with one Batch.add. getCounter at the commit timestamp returns its result. */
  async add(key: Key, delta: number | bigint): Promise<WriteResult> {
    return this.write(new Batch().add(key, delta));
  }

  /** Atomically removes the versions in spans at or below the cutoff. */
  async deleteRange(spans: Span | readonly Span[], options: DeleteRangeOptions = {}): Promise<PurgeResult> {
    const [startTime, batch] = [performance.now(), new Batch()];
    checkOptions(options, "cutoff", "name", "seal");
    for (const span of [spans].flat()) {
      batch.deleteRange(span);
    }
    if ("cutoff" in options) {
      batch.setCutoff(options.cutoff);
    }
    if ("name" in options) {
      batch.setPurgeName(options.name);
    }
    if (checkFlag("seal", options.seal)) {
      batch.sealSpans();
    }
    return (await this.writeBatch(batch, startTime)) as PurgeResult;
  }

  /** Applies batch atomically. A second call with the same batch is a new write. */
  write(batch: Batch): Promise<WriteResult> {
    return this.writeBatch(batch, performance.now());
  }

  /** Returns a cutoff at or above every write acknowledged in spans, or fails with CUTOFF_TIMEOUT. */
  async getTimestamp(spans: Span | readonly Span[]): Promise<bigint> {
    const startTime = performance.now();
    return this.connection.fetchTimestamp([spans].flat().map(encodeSpan), startTime);
  }

  /** Returns the row of key, or undefined if it is absent. */
  async get(key: Key, options: SessionReadOptions = {}): Promise<Row | undefined> {
    checkOptions(options, "readTimestamp", "usesSession");
    const { binding } = this.connection;
    const request = { key: encodeKey("key", key), readTimestamp: encodeOptionalTimestamp("readTimestamp", options.readTimestamp) };
    const session = checkFlag("usesSession", options.usesSession) ? this.connection.getSessionToken().createField(request) : undefined;
    const { row, readTimestamp } = await this.connection.readMessage(methods.get, { ...request, session }, binding);
    binding.observeTimestamp(readTimestamp);
    return row;
  }

  /** Returns the counter at key, which is zero if the key is absent. */
  async getCounter(key: Key, options: SessionReadOptions = {}): Promise<Counter> {
    const row = await this.get(key, options);
    return row ? parseCounter(row.value) : { total: 0n, since: 0n };
  }

  /** Reads 1 to 1,000 keys with up to 16 MiB at one timestamp. rows has an element for each key, which is undefined if it is absent. */
  async multiGet(keys: readonly Key[], options: MultiGetOptions = {}): Promise<{ rows: (Row | undefined)[]; readTimestamp: bigint }> {
    checkOptions(options, "readTimestamp", "strict", "unordered");
    if (!Array.isArray(keys)) {
      throw createArgumentError(`keys has the type ${typeof keys}, expected an array of keys`);
    }
    checkCount("keys.length", keys.length, MAX_MULTI_GET_KEY_COUNT);
    const { binding } = this.connection;
    const request = {
      keys: Array.from(keys, (key, index) => encodeKey(`keys[${index}]`, key)),
      readTimestamp: encodeOptionalTimestamp("readTimestamp", options.readTimestamp),
      strict: checkFlag("strict", options.strict),
      unordered: checkFlag("unordered", options.unordered),
    };
    const { rows, readTimestamp } = await this.connection.readMessage(methods.multiGet, request, binding);
    binding.observeTimestamp(readTimestamp);
    const rowsByKey = new Map(rows.map((row) => [row.key.toString("latin1"), row]));
    return { rows: request.keys.map((key) => rowsByKey.get(key.toString("latin1"))), readTimestamp };
  }

  /** Returns a page of up to limit rows for each of 1 to 1,000 spans, at one timestamp. All pages may have 100,000 rows and 16 MiB. */
  multiScan(spans: readonly Span[], options: MultiScanOptions): Promise<Page[]> {
    return scanSpans(this.connection, spans, options);
  }

  /** Yields the rows of span at one timestamp, reading a page at a time. */
  scan(span: Span, options: ScanOptions = {}): AsyncGenerator<Row, void> {
    return new Scan(this.connection, span, options).readRows();
  }

  /** Is scan, but yields at least one page. A page has up to 1,000 rows or about 1 MiB, and the scan's timestamp. */
  scanPages(span: Span, options: ScanOptions = {}): AsyncGenerator<Page, void> {
    return new Scan(this.connection, span, options).readPages();
  }

  /** Returns up to limit rows of span, by default 1,000. A page also ends at about 1 MiB. */
  async scanPage(span: Span, options: ScanOptions = {}): Promise<Page> {
    return new Scan(this.connection, span, options).readPage(options.limit ?? DEFAULT_PAGE_ROW_COUNT);
  }

  /** Returns the exact number of rows in span at one timestamp. The nodes read every row and send none. */
  async countRows(span: Span, options: ReadOptions = {}): Promise<number> {
    checkOptions(options, "readTimestamp");
    return new Scan(this.connection, span, options).countRows();
  }

  /** Estimates the current rows of span from a sample of each shard. byteCount is that of the keys and values. */
  async getUsage(span: Span): Promise<{ rowCount: number; byteCount: number }> {
    const { rowCount, byteCount } = await this.connection.readMessage(methods.getUsage, { span: encodeSpan(span) });
    return { rowCount: Number(rowCount), byteCount: Number(byteCount) };
  }

  /**
   * Yields the changes of span. The first event resolves the start. The feed outlasts outages, and may then repeat the events above the
   * last resolved timestamp. After BELOW_GC_THRESHOLD or CLUSTER_REPLACED, discard the copy.
   */
  watch(span: Span, options: WatchOptions = {}): AsyncGenerator<FeedEvent, void> {
    checkOptions(options, "fromTimestamp", "untilTimestamp", "clusterId", "signal");
    const { binding } = this.connection;
    const { clusterId = binding.clusterId, signal } = options;
    if (checkUint64("clusterId", clusterId) !== binding.clusterId) {
      throw new TidemarkError("CLUSTER_REPLACED", `the feed began on cluster ${clusterId}, and this is cluster ${binding.clusterId}`);
    }
    if (signal !== undefined && !(signal instanceof AbortSignal)) {
      throw describeMismatch("signal", signal, "an AbortSignal");
    }
    const fromTimestamp = encodeOptionalTimestamp("fromTimestamp", options.fromTimestamp);
    const untilTimestamp = encodeOptionalTimestamp("untilTimestamp", options.untilTimestamp);
    const request = { span: encodeSpan(span), fromTimestamp, untilTimestamp, clusterId };
    return (fromTimestamp ? readEvents : startEvents)(this.connection, binding, request, signal);
  }

  /** Divides span into at most count subspans of similar load, for one feed each. */
  async listPartitions(span: Span, count: number): Promise<Span[]> {
    const request = { span: encodeSpan(span), count: checkCount("count", count, 10_000) };
    return (await this.connection.readMessage(methods.listPartitions, request)).partitions.map(decodeSpan);
  }

  private async writeBatch(batch: Batch, startTime: number): Promise<WriteResult> {
    if (!(batch instanceof Batch)) {
      throw createArgumentError(`batch has the type ${typeof batch}, expected a Batch`);
    }
    const { commitTimestamp, cutoff, purgeId, alreadyRun } = await this.writer.writeBatch(batch.createRequest(), startTime);
    return { commitTimestamp, cutoff: cutoff || undefined, purgeId: purgeId || undefined, alreadyRun };
  }
}
