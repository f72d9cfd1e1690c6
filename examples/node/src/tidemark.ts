// A small Tidemark client on the unary gRPC methods. Timestamps are decimal strings, because they
// exceed the precision of a number.
import { randomBytes } from "node:crypto";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { checkServerIdentity, type PeerCertificate } from "node:tls";

import * as grpc from "@grpc/grpc-js";
import * as protoLoader from "@grpc/proto-loader";
import { parse } from "protobufjs";

import type { ProtoGrpcType } from "./generated/kv";
import type { Error__Output } from "./generated/tidemark/v1/Error";
import type { GetResponse__Output } from "./generated/tidemark/v1/GetResponse";
import type { GetRoutesResponse__Output } from "./generated/tidemark/v1/GetRoutesResponse";
import type { GetTimestampResponse__Output } from "./generated/tidemark/v1/GetTimestampResponse";
import type { KeyValueClient } from "./generated/tidemark/v1/KeyValue";
import type { Row__Output } from "./generated/tidemark/v1/Row";
import type { ScanRequest } from "./generated/tidemark/v1/ScanRequest";
import type { ScanResponse__Output } from "./generated/tidemark/v1/ScanResponse";
import type { Span } from "./generated/tidemark/v1/Span";
import type { WriteRequest } from "./generated/tidemark/v1/WriteRequest";
import type { WriteResponse__Output } from "./generated/tidemark/v1/WriteResponse";

/** An earlier node would ignore fields of the requests. */
const API_VERSION = 1;
const MAX_MESSAGE_BYTES = 17 << 20;
const [MAX_BATCH_BYTES, MAX_VALUE_BYTES, OPERATION_BYTES] = [16 << 20, 4 << 20, 16];
const CALL_TIMEOUT_MS = 30_000;
const ATTEMPT_TIMEOUT_MS = 3_000;
const CUTOFF_TIMEOUT_MS = 250;
/** Replaces cutoffTimeoutMs for a fence, which removes no rows however late it is. */
const FENCE_TIMEOUT_MS = 10_000;
const BACKOFF_MS = 50;
/** How long the other endpoints may take to name their cluster once one has answered. */
const CLUSTER_CHECK_MS = 1_000;
const CHANNEL_OPTIONS = {
  "grpc.max_receive_message_length": MAX_MESSAGE_BYTES,
  "grpc.max_reconnect_backoff_ms": 1_000,
  // Pings replace a connection that has gone silent, and a new client does not inherit it.
  "grpc.keepalive_time_ms": 10_000,
  "grpc.keepalive_timeout_ms": 10_000,
  "grpc.keepalive_permit_without_calls": 1,
  "grpc.use_local_subchannel_pool": 1,
};
const RELEASING_CODES = new Set(["INVALID_ARGUMENT", "DISK_FULL", "PRECONDITION_FAILED", "SEALED", "BELOW_GC_THRESHOLD"]);
/** The failures that can follow the claim of a name. */
const CLAIMING_CODES = new Set(["UNAVAILABLE", "ABORTED", "CONFLICT", "OUTCOME_UNKNOWN"]);
const RETRYABLE_CODES = new Set(["UNAVAILABLE", "OVERLOADED", "CONFLICT", "OUTCOME_UNKNOWN"]);
const REFUSAL_CODES = new Set(["INVALID_ARGUMENT", "PERMISSION_DENIED", "CLOSED"]);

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
    /** The timestamp of the node's error, if it has one. */
    readonly timestamp?: string,
  ) {
    super(message);
  }
}

/** Returns a random 64-bit number other than zero. */
function generateId(): string {
  return (randomBytes(8).readBigUInt64LE() | 1n).toString();
}

function makeInterruptionError(refusal: TidemarkError): TidemarkError {
  const message = "the purge removed nothing, but was interrupted, and its name may keep this run's cutoff";
  return new TidemarkError("UNAVAILABLE", `${message}: ${refusal.message}`);
}

function convertError(error: grpc.ServiceError): TidemarkError {
  const [encoded] = error.metadata.get("grpc-status-details-bin");
  if (encoded === undefined) {
    // No node refused the attempt, so it may have arrived.
    return new TidemarkError("OUTCOME_UNKNOWN", error.message);
  }
  const { details } = statusType.decode(encoded as Buffer) as unknown as { details: { value: Buffer }[] };
  const { code, message, timestamp } = errorType.deserialize(details[0].value);
  return new TidemarkError(code.replace("ERROR_CODE_", ""), message, timestamp === "0" ? undefined : timestamp);
}

/** The encoder turns an invalid timestamp into zero, which selects the default: for a cutoff, every row. */
function checkTimestamp(name: string, timestamp: unknown): void {
  if (typeof timestamp !== "string" || !/^[1-9]\d{0,18}$/.test(timestamp)) {
    throw new TidemarkError("INVALID_ARGUMENT", `${name} is "${timestamp}", expected Unix nanoseconds as a decimal string`);
  }
}

/** gRPC's refusal of a large message cannot be told from a lost response. */
function checkSize(name: string, byteCount: number, maxBytes: number): void {
  if (byteCount > maxBytes) {
    throw new TidemarkError("INVALID_ARGUMENT", `${name} has ${byteCount} bytes, above the limit of ${maxBytes}`);
  }
}

/** The encoder decodes a string as base64, which would select other keys. */
function checkBytes(name: string, bytes: unknown): void {
  if (bytes !== undefined && !(bytes instanceof Uint8Array)) {
    throw new TidemarkError("INVALID_ARGUMENT", `${name} has the type ${typeof bytes}, expected a Buffer or Uint8Array`);
  }
  checkSize(name, bytes?.length ?? 0, MAX_VALUE_BYTES); // The nodes check the lower limit of a key.
}

function checkSpan(name: string, span: Span | null | undefined): void {
  checkBytes(`${name}.start`, span?.start);
  checkBytes(`${name}.end`, span?.end);
}

/** A generated message type whose byte fields take no string. */
type WithoutBase64<Message> = {
  [Field in keyof Message]: Uint8Array extends Message[Field]
    ? Uint8Array
    : Field extends "mutations" | "rangeDeletes" | "precondition" | "span" | number
      ? WithoutBase64<Message[Field]>
      : Message[Field];
};

export type Batch = WithoutBase64<Omit<WriteRequest, "id" | "lowestUnansweredSequence">>;

function checkBatch(batch: Batch): void {
  if ("cutoff" in batch) {
    checkTimestamp("cutoff", batch.cutoff);
  }
  if (batch.purge && "name" in batch.purge && !batch.purge.name) {
    throw new TidemarkError("INVALID_ARGUMENT", "purge.name is empty");
  }
  if (batch.precondition && "ifTimestamp" in batch.precondition) {
    checkTimestamp("precondition.ifTimestamp", batch.precondition.ifTimestamp);
  }
  checkBytes("precondition.key", batch.precondition?.key);
  batch.rangeDeletes?.forEach((span, index) => checkSpan(`rangeDeletes[${index}]`, span));
  batch.mutations?.forEach(({ key, value }, index) => {
    checkBytes(`mutations[${index}].key`, key);
    checkBytes(`mutations[${index}].value`, value);
  });
  const operations = [...(batch.mutations ?? []).map(({ key, value }) => [key, value]), ...(batch.rangeDeletes ?? []).map((span) => [span?.start, span?.end])];
  checkSize("batch", operations.reduce((sum, [first, second]) => sum + (first?.length ?? 0) + (second?.length ?? 0) + OPERATION_BYTES, 0), MAX_BATCH_BYTES);
}

/** The authority may also issue certificates for other services of a node's host. */
function checkNodeIdentity(host: string, certificate: PeerCertificate): Error | undefined {
  const name = certificate.subject?.CN;
  return name === "node" ? checkServerIdentity(host, certificate) : new Error(`certificate has the common name "${name}", expected "node"`);
}

export interface Options {
  /** The contents of ca.crt, client.USER.key and client.USER.crt, for mutual TLS. */
  tls?: { authority: Buffer; key: Buffer; certificate: Buffer };
  /** The only cluster that serves the client's calls. The default is the one that answers its first call. */
  clusterId?: string;
  /** The time from the start of a purge within which its default cutoff must be fixed. The default is 250. */
  cutoffTimeoutMs?: number;
}

type Attempt<Response> = (node: KeyValueClient, metadata: grpc.Metadata, options: grpc.CallOptions, done: grpc.requestCallback<Response>) => void;

export class Tidemark {
  private readonly nodes: KeyValueClient[];
  private nodeIndex = 0;
  /** "0" accepts any cluster. */
  private readonly expectedClusterId: string;
  /** Set once an endpoint has reported it, with a sufficient API version. */
  private clusterId?: string;
  private readonly cutoffTimeoutMs: number;
  private isClosed = false;
  private readonly clientId = generateId();
  private lastSequence = 0;
  /** Iterates in insertion order, which is ascending. */
  private readonly unansweredSequences = new Set<number>();

  constructor(endpoints: string[], options: Options = {}) {
    const { tls, clusterId, cutoffTimeoutMs = CUTOFF_TIMEOUT_MS } = options;
    if (options instanceof grpc.ChannelCredentials) {
      throw new TidemarkError("INVALID_ARGUMENT", "options is a ChannelCredentials, which cannot check a node's name; set options.tls");
    }
    if (clusterId !== undefined && !/^[1-9]\d*$/.test(clusterId)) {
      throw new TidemarkError("INVALID_ARGUMENT", `clusterId is "${clusterId}", expected a decimal ID`);
    }
    const credentials = tls
      ? grpc.credentials.createSsl(tls.authority, tls.key, tls.certificate, { checkServerIdentity: checkNodeIdentity })
      : grpc.credentials.createInsecure();
    this.nodes = endpoints.map((endpoint) => new KeyValue(endpoint, credentials, CHANNEL_OPTIONS));
    this.expectedClusterId = clusterId ?? "0";
    this.cutoffTimeoutMs = cutoffTimeoutMs;
  }

  close(): void {
    this.isClosed = true;
    this.nodes.forEach((node) => node.close());
  }

  /** Applies a batch once. Every attempt has the same cutoff, the same ID until an abort, and the same fence until that is stale. */
  async write(original: Batch): Promise<WriteResponse__Output> {
    const startTime = performance.now();
    checkBatch(original);
    const batch = structuredClone(original); // The caller may reuse its buffers.
    if (batch.rangeDeletes?.length && !batch.purge?.seal) {
      if (batch.cutoff === undefined && batch.purge?.name) {
        Object.assign(batch.purge, { requiresClaim: true, cutoffArgument: "default" });
      }
      batch.cutoff ??= await this.fixCutoff(batch.rangeDeletes, startTime).catch((error: TidemarkError) =>
        // A rerun of a named purge needs no cutoff, because it has that of the first run.
        batch.purge?.name && error.code === "CUTOFF_TIMEOUT" ? undefined : Promise.reject(error),
      );
    }
    const deadline = Date.now() + CALL_TIMEOUT_MS;
    if (batch.purge?.name) {
      batch.purge.runId = generateId();
    }
    const run = { mayHoldName: false };
    if (!batch.purge?.name || batch.purge.seal) {
      return this.sendWrite(batch, deadline, run);
    }
    const sendStep = (options: Batch["purge"]) => this.sendWrite({ ...batch, purge: { ...batch.purge, ...options } }, deadline, run);
    try {
      // The name gets its cutoff first, so that the rerun after an unknown outcome cannot take a later one.
      const earlier = await sendStep({ claimsOnly: true }).catch((error: TidemarkError) => {
        const message = `the purge removed nothing, because the claim of its name is not confirmed: ${error.message}`;
        throw error.code === "OUTCOME_UNKNOWN" ? new TidemarkError("UNAVAILABLE", message) : error;
      });
      run.mayHoldName = true;
      return earlier.commitTimestamp !== "0" ? earlier : await sendStep({ keepsClaim: true });
    } catch (error) {
      // A node cannot tell whether its refusal arrives, so the claim lasts until the client releases it.
      if (run.mayHoldName && error instanceof TidemarkError && RELEASING_CODES.has(error.code)) {
        await sendStep({ claimsOnly: true, releasesClaim: true }).catch(() => Promise.reject(makeInterruptionError(error)));
      }
      throw error;
    }
  }

  /** A refused call has changed nothing, so a purge that may have claimed its name fails as UNAVAILABLE instead. */
  private async sendWrite(batch: Batch, deadline: number, run: { mayHoldName: boolean }): Promise<WriteResponse__Output> {
    const observeFailure = ({ code }: TidemarkError) => void (run.mayHoldName ||= Boolean(batch.purge?.name) && CLAIMING_CODES.has(code));
    let requiredIdTimestamp: string | undefined;
    for (let needsFence = true; ; ) {
      if (needsFence && batch.rangeDeletes?.length && batch.purge?.seal) {
        batch.purge.fence = { token: await this.fetchFenceToken(batch.rangeDeletes, deadline) };
      }
      const sequence = ++this.lastSequence;
      const [lowestUnansweredSequence] = this.unansweredSequences.add(sequence);
      const id = { clientId: this.clientId, sequence, timestamp: requiredIdTimestamp ?? (BigInt(Date.now()) * 1_000_000n).toString() };
      const request = { ...batch, id, lowestUnansweredSequence };
      try {
        return await this.retryCall<WriteResponse__Output>((node, ...rest) => node.write(request, ...rest), deadline, observeFailure);
      } catch (error) {
        if (error instanceof TidemarkError && run.mayHoldName && ["OVERLOADED", "PERMISSION_DENIED"].includes(error.code)) {
          throw makeInterruptionError(error);
        }
        if (!(error instanceof TidemarkError) || Date.now() >= deadline) {
          throw error;
        }
        if (error.code === "REQUEST_EXPIRED" && error.timestamp) {
          requiredIdTimestamp = error.timestamp; // No attempt was applied, or else the code would be OUTCOME_UNKNOWN.
        } else if (!["ABORTED", "STALE_FENCE"].includes(error.code)) {
          throw error;
        }
        needsFence = error.code === "STALE_FENCE";
      } finally {
        this.unansweredSequences.delete(sequence);
      }
    }
  }

  /** Returns the key's row, or null. Without readTimestamp, it sees every acknowledged write. */
  async getRow(key: Uint8Array, readTimestamp?: string): Promise<Row__Output | null> {
    checkBytes("key", key);
    if (readTimestamp !== undefined) {
      checkTimestamp("readTimestamp", readTimestamp);
    }
    const request = structuredClone({ key, readTimestamp });
    return (await this.retryCall<GetResponse__Output>((node, ...rest) => node.get(request, ...rest))).row;
  }

  /** Yields the rows of every page, all at one timestamp. request.limit is the page size. */
  async *scanRows(request: WithoutBase64<ScanRequest>): AsyncGenerator<Row__Output> {
    if (!request.span) {
      throw new TidemarkError("INVALID_ARGUMENT", `span is ${request.span}, expected the keys to scan`);
    }
    checkSpan("span", request.span);
    if (request.readTimestamp !== undefined) {
      checkTimestamp("readTimestamp", request.readTimestamp);
    }
    while (request.span) {
      const page = await this.retryCall<ScanResponse__Output>((node, ...rest) => node.scan(request, ...rest));
      yield* page.rows;
      request = { ...request, span: page.remainingSpan, readTimestamp: page.readTimestamp };
    }
  }

  /** Returns a cutoff that arrived within cutoffTimeoutMs of startTime. A later one would cover the writes sent meanwhile. */
  private async fixCutoff(spans: Span[], startTime: number): Promise<string> {
    const getRemainingMs = () => startTime + this.cutoffTimeoutMs - performance.now();
    const request = { spans, cutoffTimeoutNanoseconds: Math.ceil(this.cutoffTimeoutMs * 1e6) };
    const hedges = new AbortController();
    const askNode = async (offset: number) => {
      const nodeIndex = (this.nodeIndex + offset) % this.nodes.length;
      const node = this.nodes[nodeIndex];
      await sleep((offset * this.cutoffTimeoutMs) / Math.max(10, this.nodes.length), undefined, { signal: hedges.signal });
      const attempt: Attempt<GetTimestampResponse__Output> = (node, ...rest) => node.getTimestamp(request, ...rest);
      for (;;) {
        try {
          const clusterId = this.clusterId ?? (await this.fetchClusterId(node, getRemainingMs()));
          return { nodeIndex, clusterId, ...(await this.callNode(node, clusterId, getRemainingMs(), attempt)) };
        } catch (error) {
          if (!RETRYABLE_CODES.has((error as TidemarkError).code) || getRemainingMs() <= BACKOFF_MS) {
            throw error;
          }
          await sleep(BACKOFF_MS, undefined, { signal: hedges.signal });
        }
      }
    };
    // A refusal is an answer too.
    const keepRefusal = (error: TidemarkError) => (REFUSAL_CODES.has(error.code) ? error : Promise.reject(error));
    const answer = await Promise.any(this.nodes.map((_, offset) => askNode(offset).catch(keepRefusal))).catch(() => undefined);
    hedges.abort();
    if (answer instanceof TidemarkError) {
      throw answer;
    }
    if (!answer || getRemainingMs() < 0) {
      throw new TidemarkError("CUTOFF_TIMEOUT", `the cutoff was not fixed within cutoffTimeoutMs, ${this.cutoffTimeoutMs}, so nothing was removed`);
    }
    // This can wait for a silent endpoint, so it follows the cutoff.
    const clusterId = await this.findCluster(Date.now() + CALL_TIMEOUT_MS);
    if (answer.clusterId !== clusterId) {
      throw new TidemarkError("INVALID_ARGUMENT", `the endpoints name several clusters: ${answer.clusterId},${clusterId}`);
    }
    this.nodeIndex = answer.nodeIndex;
    return answer.timestamp;
  }

  /** Returns the token that keeps a delayed purge with a seal from undoing a later removal of the seal: a default cutoff of spans. */
  private async fetchFenceToken(spans: Span[], deadline: number): Promise<string> {
    const request = { spans, cutoffTimeoutNanoseconds: FENCE_TIMEOUT_MS * 1e6 };
    for (;;) {
      try {
        return (await this.retryCall<GetTimestampResponse__Output>((node, ...rest) => node.getTimestamp(request, ...rest), deadline)).timestamp;
      } catch (error) {
        if (!(error instanceof TidemarkError) || !["CUTOFF_TIMEOUT", "OUTCOME_UNKNOWN"].includes(error.code)) {
          throw error;
        }
        if (error.code === "OUTCOME_UNKNOWN" || Date.now() >= deadline) {
          throw new TidemarkError("UNAVAILABLE", `no node issued a fence, so nothing was changed: ${error.message}`);
        }
      }
    }
  }

  /** Returns the client's cluster, which the first call learns from the endpoints. */
  private async findCluster(deadline: number): Promise<string> {
    while (this.clusterId === undefined) {
      const clusterIds = new Set<string>();
      const calls = this.nodes.map(async (node) => clusterIds.add(await this.fetchClusterId(node, ATTEMPT_TIMEOUT_MS)));
      const errors = await Promise.any(calls).then(
        () => Promise.race([Promise.allSettled(calls), sleep(CLUSTER_CHECK_MS, undefined, { ref: false })]).then(() => undefined),
        (failure: AggregateError) => failure.errors as TidemarkError[],
      );
      if (clusterIds.size > 1) {
        throw new TidemarkError("INVALID_ARGUMENT", `the endpoints name several clusters: ${[...clusterIds]}`);
      }
      if (errors) {
        const refusal = errors.find((error) => REFUSAL_CODES.has(error.code));
        if (refusal || Date.now() >= deadline) {
          throw refusal ?? new TidemarkError("UNAVAILABLE", `no endpoint answered: ${errors.join("; ")}`);
        }
        await sleep(BACKOFF_MS);
      }
      this.clusterId ??= [...clusterIds][0];
    }
    return this.clusterId;
  }

  private async fetchClusterId(node: KeyValueClient, timeoutMs: number): Promise<string> {
    const request = { span: { start: Buffer.of(0), end: Buffer.of(0, 0) } };
    const attempt: Attempt<GetRoutesResponse__Output> = (node, ...rest) => node.getRoutes(request, ...rest);
    const { apiVersion, clusterId, nodeId } = await this.callNode(node, this.expectedClusterId, timeoutMs, attempt);
    if (apiVersion < API_VERSION) {
      const message = `node ${nodeId} has API version ${apiVersion}, expected at least ${API_VERSION}; upgrade the nodes before the clients`;
      throw new TidemarkError("INVALID_ARGUMENT", message);
    }
    return clusterId;
  }

  /** Makes one attempt, which a node of another cluster refuses. Every call goes through it. */
  private callNode<Response>(node: KeyValueClient, clusterId: string, timeoutMs: number, attempt: Attempt<Response>): Promise<Response> {
    if (this.isClosed) {
      return Promise.reject(new TidemarkError("CLOSED", "the client is closed"));
    }
    const metadata = new grpc.Metadata();
    metadata.set("tidemark-cluster-id", clusterId);
    return new Promise((resolve, reject) =>
      attempt(node, metadata, { deadline: Date.now() + Math.ceil(timeoutMs) }, (error, response) =>
        error ? reject(convertError(error)) : resolve(response as Response),
      ),
    );
  }

  private async retryCall<Response>(
    attempt: Attempt<Response>,
    deadline = Date.now() + CALL_TIMEOUT_MS,
    observeFailure?: (failure: TidemarkError) => void,
  ): Promise<Response> {
    const clusterId = await this.findCluster(deadline);
    let mayHaveApplied = false;
    for (let timeoutMs = ATTEMPT_TIMEOUT_MS; ; ) {
      const [nodeIndex, startTime] = [this.nodeIndex, Date.now()];
      const outcome = await this.callNode(this.nodes[nodeIndex], clusterId, timeoutMs, attempt).catch((error: unknown) =>
        error instanceof TidemarkError ? error : Promise.reject(error),
      );
      if (!(outcome instanceof TidemarkError)) {
        return outcome;
      }
      observeFailure?.(outcome);
      mayHaveApplied ||= outcome.code === "OUTCOME_UNKNOWN";
      if (!RETRYABLE_CODES.has(outcome.code) || Date.now() >= deadline) {
        const holdsForEveryAttempt = ["ABORTED", "STALE_FENCE", "PRECONDITION_FAILED", "SEALED", "BELOW_GC_THRESHOLD"].includes(outcome.code);
        throw mayHaveApplied && !holdsForEveryAttempt ? new TidemarkError("OUTCOME_UNKNOWN", outcome.message) : outcome;
      }
      if (Date.now() - startTime > timeoutMs / 2) {
        // A large message on a slow link may need longer.
        timeoutMs = Math.max(Math.min(2 * timeoutMs, deadline - Date.now()), ATTEMPT_TIMEOUT_MS);
      }
      this.nodeIndex = (nodeIndex + 1) % this.nodes.length;
      await sleep(BACKOFF_MS);
    }
  }
}
