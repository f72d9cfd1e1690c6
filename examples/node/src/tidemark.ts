// A small Tidemark client on the unary gRPC methods. Timestamps are decimal strings, because they
// exceed the precision of a number.
import { randomBytes } from "node:crypto";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import * as grpc from "@grpc/grpc-js";
import * as protoLoader from "@grpc/proto-loader";
import { parse } from "protobufjs";

import type { ProtoGrpcType } from "./generated/kv";
import type { Error__Output } from "./generated/tidemark/v1/Error";
import type { GetResponse__Output } from "./generated/tidemark/v1/GetResponse";
import type { KeyValueClient } from "./generated/tidemark/v1/KeyValue";
import type { Row__Output } from "./generated/tidemark/v1/Row";
import type { ScanRequest } from "./generated/tidemark/v1/ScanRequest";
import type { ScanResponse__Output } from "./generated/tidemark/v1/ScanResponse";
import type { Span } from "./generated/tidemark/v1/Span";
import type { WriteRequest } from "./generated/tidemark/v1/WriteRequest";
import type { WriteResponse__Output } from "./generated/tidemark/v1/WriteResponse";

const MAX_MESSAGE_BYTES = 17 << 20;
const CALL_TIMEOUT_MS = 30_000;
const ATTEMPT_TIMEOUT_MS = 3_000;
const CUTOFF_TIMEOUT_MS = 250;
const BACKOFF_MS = 50;
const RETRYABLE_CODES = new Set(["UNAVAILABLE", "OVERLOADED", "CONFLICT", "OUTCOME_UNKNOWN"]);

const definition = protoLoader.loadSync(path.join(__dirname, "../../../api/tidemarkpb/kv.proto"), {
  longs: String,
  enums: String,
  defaults: true,
});
const { KeyValue } = (grpc.loadPackageDefinition(definition) as unknown as ProtoGrpcType).tidemark.v1;
const errorType = definition["tidemark.v1.Error"] as protoLoader.MessageTypeDefinition<unknown, Error__Output>;
// The part of google.rpc.Status that holds the details.
const statusType = parse(`
  syntax = "proto3";
  message Any { bytes value = 2; }
  message Status { repeated Any details = 3; }
`).root.lookupType("Status");

/** A failed call. A write was not applied, unless code is "OUTCOME_UNKNOWN". */
export class TidemarkError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

function convertError(error: grpc.ServiceError): TidemarkError {
  const [encoded] = error.metadata.get("grpc-status-details-bin");
  if (encoded === undefined) {
    // No node refused the attempt, so it may have arrived.
    return new TidemarkError("OUTCOME_UNKNOWN", error.message);
  }
  const { details } = statusType.decode(encoded as Buffer) as unknown as { details: { value: Buffer }[] };
  const { code, message } = errorType.deserialize(details[0].value);
  return new TidemarkError(code.replace("ERROR_CODE_", ""), message);
}

/** The encoder turns an invalid timestamp into zero, which selects the default: for a cutoff, every row. */
function checkTimestamp(name: string, timestamp: unknown): void {
  if (typeof timestamp !== "string" || !/^[1-9]\d{0,18}$/.test(timestamp)) {
    throw new TidemarkError("INVALID_ARGUMENT", `${name} is "${timestamp}", expected Unix nanoseconds as a decimal string`);
  }
}

type Attempt<Response> = (node: KeyValueClient, options: grpc.CallOptions, done: grpc.requestCallback<Response>) => void;

export class Tidemark {
  private readonly nodes: KeyValueClient[];
  private nodeIndex = 0;
  private readonly clientId = (randomBytes(8).readBigUInt64LE() | 1n).toString();
  private lastSequence = 0;
  /** Iterates in insertion order, which is ascending. */
  private readonly unansweredSequences = new Set<number>();

  constructor(endpoints: string[], credentials = grpc.credentials.createInsecure()) {
    this.nodes = endpoints.map((endpoint) => new KeyValue(endpoint, credentials, { "grpc.max_receive_message_length": MAX_MESSAGE_BYTES }));
  }

  close(): void {
    this.nodes.forEach((node) => node.close());
  }

  /** Applies a batch once. Every attempt has the same cutoff and, until an abort, the same ID. */
  async write(batch: Omit<WriteRequest, "id" | "lowestUnansweredSequence">): Promise<WriteResponse__Output> {
    let cutoff = batch.cutoff;
    if ("cutoff" in batch) {
      checkTimestamp("cutoff", cutoff);
    }
    if (batch.purge && "name" in batch.purge && !batch.purge.name) {
      throw new TidemarkError("INVALID_ARGUMENT", "purge.name is empty");
    }
    if (batch.rangeDeletes?.length) {
      cutoff ??= await this.fixCutoff(batch.rangeDeletes);
    }
    const deadline = Date.now() + CALL_TIMEOUT_MS;
    for (;;) {
      const sequence = ++this.lastSequence;
      const [lowestUnansweredSequence] = this.unansweredSequences.add(sequence);
      const id = { clientId: this.clientId, sequence, timestamp: (BigInt(Date.now()) * 1_000_000n).toString() };
      const request = { ...batch, cutoff, id, lowestUnansweredSequence };
      try {
        return await this.retryCall<WriteResponse__Output>((node, options, done) => node.write(request, options, done), deadline);
      } catch (error) {
        if (!(error instanceof TidemarkError) || error.code !== "ABORTED" || Date.now() >= deadline) {
          throw error;
        }
      } finally {
        this.unansweredSequences.delete(sequence);
      }
    }
  }

  /** Returns the key's row, or null. Without readTimestamp, it sees every acknowledged write. */
  async getRow(key: Buffer, readTimestamp?: string): Promise<Row__Output | null> {
    if (readTimestamp !== undefined) {
      checkTimestamp("readTimestamp", readTimestamp);
    }
    return (await this.retryCall<GetResponse__Output>((node, options, done) => node.get({ key, readTimestamp }, options, done))).row;
  }

  /** Yields the rows of every page, all at one timestamp. request.limit is the page size. */
  async *scanRows(request: ScanRequest): AsyncGenerator<Row__Output> {
    if (request.readTimestamp !== undefined) {
      checkTimestamp("readTimestamp", request.readTimestamp);
    }
    while (request.span) {
      const page = await this.retryCall<ScanResponse__Output>((node, options, done) => node.scan(request, options, done));
      yield* page.rows;
      request = { ...request, span: page.remainingSpan, readTimestamp: page.readTimestamp };
    }
  }

  /** Sends one request to a node that has just answered. A retry would cover the writes sent meanwhile. */
  private async fixCutoff(spans: Span[]): Promise<string> {
    await this.retryCall<unknown>((node, options, done) => node.getRoutes({ span: spans[0] }, options, done));
    const startTime = performance.now();
    return new Promise((resolve, reject) =>
      this.nodes[this.nodeIndex].getTimestamp({ spans }, { deadline: Date.now() + ATTEMPT_TIMEOUT_MS }, (error, response) => {
        const failure = error && convertError(error);
        if (failure && failure.code !== "OUTCOME_UNKNOWN") {
          reject(failure);
        } else if (!response || performance.now() - startTime > CUTOFF_TIMEOUT_MS) {
          reject(new TidemarkError("CUTOFF_TIMEOUT", `the cutoff was not fixed within ${CUTOFF_TIMEOUT_MS} ms, so nothing was removed`));
        } else {
          resolve(response.timestamp);
        }
      }),
    );
  }

  private async retryCall<Response>(attempt: Attempt<Response>, deadline = Date.now() + CALL_TIMEOUT_MS): Promise<Response> {
    let mayHaveApplied = false;
    for (;;) {
      const nodeIndex = this.nodeIndex;
      const outcome = await new Promise<Response | TidemarkError>((resolve) =>
        attempt(this.nodes[nodeIndex], { deadline: Date.now() + ATTEMPT_TIMEOUT_MS }, (error, response) =>
          resolve(error ? convertError(error) : (response as Response)),
        ),
      );
      if (!(outcome instanceof TidemarkError)) {
        return outcome;
      }
      mayHaveApplied ||= outcome.code === "OUTCOME_UNKNOWN";
      if (!RETRYABLE_CODES.has(outcome.code) || Date.now() >= deadline) {
        const holdsForEveryAttempt = ["ABORTED", "PRECONDITION_FAILED", "SEALED", "BELOW_GC_THRESHOLD"].includes(outcome.code);
        throw mayHaveApplied && !holdsForEveryAttempt ? new TidemarkError("OUTCOME_UNKNOWN", outcome.message) : outcome;
      }
      this.nodeIndex = (nodeIndex + 1) % this.nodes.length;
      await sleep(BACKOFF_MS);
    }
  }
}
