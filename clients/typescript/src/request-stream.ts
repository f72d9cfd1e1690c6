import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type * as grpc from "@grpc/grpc-js";

import * as kv from "./generated/api/tidemarkpb/kv";
import { encodeMessage, methods } from "./methods";
import { type Attempt, Failure } from "./retry";

/** A message is sent once it has this size, and no request is larger. A node thus receives it without waiting for a slot. */
export const MAX_STREAM_REQUEST_BYTES = 30 << 10;

/** How the stream carries a unary method. */
export interface StreamOperation {
  /** The number of the field in the message Request. */
  fieldNumber: number;
  extractResponse(response: kv.Response): unknown;
}

function extractPage({ scan }: kv.Response): kv.ScanResponse | undefined {
  return scan && { ...scan, rows: methods.scan.responseType.decode(scan.encodedRows).rows };
}

/** By the path of the method. */
export const STREAM_OPERATIONS = new Map<string, StreamOperation>([
  [methods.write.path, { fieldNumber: 3, extractResponse: (response) => response.write }],
  [methods.get.path, { fieldNumber: 4, extractResponse: (response) => response.get }],
  [methods.scan.path, { fieldNumber: 5, extractResponse: extractPage }],
  [methods.multiGet.path, { fieldNumber: 9, extractResponse: extractPage }],
]);

/** A call of KeyValue.Stream. The requests of one cycle of the event loop share a message, which saves most of gRPC's CPU time. */
export class RequestStream {
  /** It is "open" from the node's first response. Until then unary calls serve, which can tell a refusal from a lost response. */
  state: "opening" | "open" | "ended" = "opening";
  readonly startTime = performance.now();
  private readonly handlers = new Map<number, (response: kv.Response | Failure) => void>();
  private lastTag = 0;
  private readonly unsentRequests = new BinaryWriter();
  private unsentByteCount = 0;

  constructor(
    private readonly call: grpc.ClientDuplexStream<Uint8Array, kv.ResponseBatch>,
    readonly clusterId: bigint,
    private readonly address: string,
  ) {
    call.on("data", ({ responses }: kv.ResponseBatch) => {
      if (this.state === "opening") {
        this.state = "open";
      }
      for (const response of responses) {
        this.handlers.get(Number(response.tag))?.(response.error ? Failure.fromMessage(response.error) : response);
      }
    });
    // Whatever the status is, the unanswered writes may have been applied.
    call.on("error", ({ details }: grpc.ServiceError) => this.close(details));
    call.on("end", () => this.close("the stream has ended"));
    call.write(encodeMessage(kv.RequestBatch, kv.RequestBatch.create({ requests: [{ getRoute: { key: Buffer.of(0) } }] })));
  }

  startAttempt<Response>({ fieldNumber, extractResponse }: StreamOperation, request: Uint8Array): Attempt<Response> {
    const tag = ++this.lastTag;
    const outcome = new Promise<Response | Failure>((resolve) => {
      this.handlers.set(tag, (response) => {
        this.handlers.delete(tag);
        try {
          const result = response instanceof Failure ? response : (extractResponse(response) as Response | undefined);
          resolve(result ?? this.createFailure("the response is empty"));
        } catch (error) {
          resolve(this.createFailure(`the response is malformed: ${error}`));
        }
      });
    });
    if (this.unsentByteCount === 0) {
      setImmediate(() => this.sendRequests());
    }
    // This is RequestBatch.requests, with Request.tag and the operation, which is already encoded.
    this.unsentRequests.tag(1, WireType.LengthDelimited).fork().tag(1, WireType.Varint).uint64(tag);
    this.unsentRequests.tag(fieldNumber, WireType.LengthDelimited).bytes(request).join();
    this.unsentByteCount += request.length + 20; // The most that the fields around it take.
    if (this.unsentByteCount >= MAX_STREAM_REQUEST_BYTES) {
      this.sendRequests();
    }
    return { outcome, cancel: () => this.handlers.get(tag)?.(this.createFailure("the attempt was cancelled")) };
  }

  close(reason: string): void {
    this.state = "ended";
    this.call.cancel();
    for (const handler of this.handlers.values()) {
      handler(this.createFailure(reason));
    }
  }

  private sendRequests(): void {
    if (this.unsentByteCount > 0 && this.state === "open") {
      this.unsentByteCount = 0;
      this.call.write(this.unsentRequests.finish());
    }
  }

  private createFailure(reason: string): Failure {
    return new Failure("OUTCOME_UNKNOWN", `${this.address}: ${reason}`);
  }
}
