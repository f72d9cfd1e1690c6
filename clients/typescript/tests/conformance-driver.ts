// The driver for clients/conformance, which defines the requests and responses.
import { createInterface } from "node:readline";

import { Batch, Client, type FeedEvent, type Row, Span, TidemarkError } from "../src";

interface Request {
  method: string;
  endpoints: string[];
  timeout_ms: number;
  cutoff_timeout_ms: number;
  operations?: { type: string; key: string; value: string; number: string }[];
  key: string;
  keys: string[];
  name: string;
  timestamp?: string;
  limit?: number;
  reverse: boolean;
}

let db: Client;
let feed: AsyncGenerator<FeedEvent, void> | undefined;

function buildBatch({ operations = [] }: Request): Batch {
  const batch = new Batch();
  for (const operation of operations) {
    const [key, value, number] = [Buffer.from(operation.key), Buffer.from(operation.value), BigInt(operation.number)];
    const calls: Record<string, () => Batch> = {
      put: () => batch.put(key, value),
      put_stamped: () => batch.putStamped(Buffer.concat([key, Buffer.alloc(8, 0xff)]), value, { keyOffset: key.length }),
      add: () => batch.add(key, number),
      delete: () => batch.delete(key),
      delete_range: () => batch.deleteRange(Span.fromPrefix(key)),
      require_absent: () => batch.requireAbsent(key),
      require_timestamp: () => batch.requireTimestamp(key, number),
      set_cutoff: () => batch.setCutoff(number),
      set_purge_name: () => batch.setPurgeName(operation.value),
      seal_spans: () => batch.sealSpans(),
    };
    calls[operation.type]?.();
  }
  return batch;
}

function convertRow(row: Row | undefined): object | undefined {
  return row && { key: row.key.toString("latin1"), value: row.value.toString("latin1"), timestamp: row.timestamp };
}

async function readFeed(span: Span, timestamp: bigint): Promise<object> {
  feed ??= db.watch(span);
  for (const events: object[] = []; ;) {
    const { value: event } = await feed.next();
    if (!event || (event.type === "resolved" && event.timestamp >= timestamp)) {
      return { events };
    }
    if (event.type === "deleteRange") {
      events.push({ type: "delete_range", key: event.span.start.toString("latin1"), value: event.purgeId, timestamp: event.timestamp });
    } else if (event.type !== "resolved") {
      events.push({ type: event.type, ...convertRow({ value: Buffer.alloc(0), ...event }) });
    }
  }
}

async function callMethod(request: Request): Promise<object> {
  const [key, readTimestamp] = [Buffer.from(request.key), request.timestamp ? BigInt(request.timestamp) : undefined];
  switch (request.method) {
    case "connect":
      db = await Client.connect(request.endpoints, { timeoutMs: request.timeout_ms, cutoffTimeoutMs: request.cutoff_timeout_ms });
      return {};
    case "write": {
      const { commitTimestamp, cutoff, purgeId, alreadyRun } = await db.write(buildBatch(request));
      return { timestamp: commitTimestamp, cutoff, purge_id: purgeId, already_run: alreadyRun };
    }
    case "get":
      return { rows: [convertRow(await db.get(key, { readTimestamp }))] };
    case "multi_get":
      return { rows: (await db.multiGet(request.keys.map((text) => Buffer.from(text)))).rows.map(convertRow) };
    case "scan": {
      const rows: Row[] = [];
      for await (const row of db.scan(Span.fromPrefix(key), { readTimestamp, limit: request.limit, reverse: request.reverse })) {
        rows.push(row);
      }
      return { rows: rows.map(convertRow) };
    }
    case "count_rows":
      return { count: String(await db.countRows(Span.fromPrefix(key))) };
    case "get_counter":
      return db.getCounter(key).then(({ total, since }) => ({ count: total, timestamp: since }));
    case "get_receipt":
      return db.receipts
        .getByName(request.name)
        .then(({ id, cutoff, commitTimestamp }) => ({ purge_id: id, cutoff, timestamp: commitTimestamp }));
    case "create_hold":
      return db.holds.create(request.name, Span.fromPrefix(key)).then(() => ({}));
    case "release_hold":
      return db.holds.release(request.name).then(() => ({}));
    case "list_holds":
      return { names: (await db.holds.list()).map((hold) => hold.name) };
    case "read_feed":
      return readFeed(Span.fromPrefix(key), readTimestamp ?? 0n);
  }
  throw new Error(`unknown method "${request.method}"`);
}

function convertError(error: unknown): object {
  if (!(error instanceof TidemarkError)) {
    throw error;
  }
  const { timestamp, cutoff, preconditionIndex } = error.details;
  return { error: error.code, message: error.message, timestamp, cutoff, precondition_index: preconditionIndex };
}

createInterface(process.stdin)
  .on("line", async (line) => {
    const response = await callMethod(JSON.parse(line)).catch(convertError);
    console.log(JSON.stringify(response, (_, value) => (typeof value === "bigint" ? String(value) : value)));
  })
  .on("close", () => db?.close());
