import { isIP } from "node:net";

import { BinaryReader } from "@bufbuild/protobuf/wire";
import * as grpc from "@grpc/grpc-js";

import { describeMismatch, viewBytes } from "./arguments";
import { AttemptQueue } from "./attempt-queue";
import * as kv from "./generated/api/tidemarkpb/kv";
import { type Method, methods } from "./methods";
import { MAX_STREAM_REQUEST_BYTES, RequestStream, STREAM_OPERATIONS } from "./request-stream";
import { type Attempt, Failure, type FailureCode } from "./retry";
import { type Credentials, createChannelCredentials } from "./tls";

const RECONNECT_MS = 1000;
/** Both are below the 4,096 streams that a node accepts on one connection. Node.js needs quadratic time to cancel calls beyond those. */
const [MAX_UNARY_CALL_COUNT, MAX_CHANNEL_FEED_COUNT] = [1024, 2048];
const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": -1,
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": RECONNECT_MS,
  // An idle channel stays connected, so that a cutoff request does not wait for a handshake.
  "grpc.client_idle_timeout_ms": 2 ** 31 - 1,
  // Pings replace a connection that has gone silent, and a new client does not inherit it.
  "grpc.keepalive_time_ms": 5000,
  "grpc.keepalive_timeout_ms": 10_000,
  "grpc.keepalive_permit_without_calls": 1,
  "grpc.use_local_subchannel_pool": 1,
};
/** The statuses that are refusals even without details. */
const STATUS_CODES: Partial<Record<grpc.status, FailureCode>> = {
  [grpc.status.INVALID_ARGUMENT]: "INVALID_ARGUMENT",
  [grpc.status.PERMISSION_DENIED]: "PERMISSION_DENIED",
  [grpc.status.UNAUTHENTICATED]: "PERMISSION_DENIED",
  [grpc.status.NOT_FOUND]: "NOT_FOUND",
};

/** A call with a stream of responses. */
export interface ResponseStream<Response> {
  /** Resolves to undefined after the last response of a successful call. */
  readResponse(): Promise<Response | Failure | undefined>;
  cancel(): void;
}

/** The gRPC channel to one address. A node refuses the calls whose clusterId is neither zero nor its own. */
export class Endpoint {
  private readonly channel: grpc.Client;
  /** Closing the channel does not end its calls. */
  private readonly activeCalls = new Set<{ cancel(): void }>();
  private stream: RequestStream | undefined;
  /** Of the calls that the stream would carry if it were open. */
  private readonly unaryCalls = new AttemptQueue(MAX_UNARY_CALL_COUNT);
  /** Streams of responses last, so they have their own channels. */
  private readonly feedChannels: { channel: grpc.Client; feedCount: number }[] = [];
  private readonly createChannel: () => grpc.Client;
  private isClosed = false;

  constructor(
    readonly address: string,
    credentials: Credentials | undefined,
  ) {
    const [, bracketedHost, plainHost, port] = (typeof address === "string" && /^(?:\[([\w:.%]+)\]|([\w.-]+)):(\d+)$/.exec(address)) || [];
    const host = bracketedHost ?? plainHost;
    if (host === undefined || Number(port) < 1 || Number(port) > 65535) {
      throw describeMismatch("endpoint", address, "host:port");
    }
    // TLS permits no IP address as a server name. The certificate is still checked against host.
    const serverName = credentials !== undefined && isIP(host) ? { "grpc.ssl_target_name_override": "node" } : {};
    const security = credentials === undefined ? grpc.credentials.createInsecure() : createChannelCredentials(credentials, host);
    this.createChannel = () => new grpc.Client(`dns:${address}`, security, { ...CHANNEL_OPTIONS, ...serverName });
    this.channel = this.createChannel();
  }

  get isConnected(): boolean {
    return this.channel.getChannel().getConnectivityState(false) === grpc.connectivityState.READY;
  }

  close(): void {
    this.isClosed = true;
    for (const call of this.activeCalls) {
      call.cancel();
    }
    for (const { channel } of [{ channel: this.channel }, ...this.feedChannels]) {
      channel.close();
    }
  }

  startAttempt<Request, Response>(method: Method<Request, Response>, request: Uint8Array, clusterId: bigint): Attempt<Response> {
    const operation = request.length <= MAX_STREAM_REQUEST_BYTES ? STREAM_OPERATIONS.get(method.path) : undefined;
    if (!operation) {
      return this.startUnaryAttempt(method, request, clusterId);
    }
    const stream = this.openRequestStream(clusterId);
    const startAttempt = (): Attempt<Response> =>
      stream.state === "open" ? stream.startAttempt(operation, request) : this.startUnaryAttempt(method, request, clusterId);
    return stream.state === "open" ? startAttempt() : this.unaryCalls.addAttempt(startAttempt);
  }

  private startUnaryAttempt<Request, Response>(
    method: Method<Request, Response>,
    request: Uint8Array,
    clusterId: bigint,
  ): Attempt<Response> {
    if (this.isClosed) {
      return { outcome: Promise.resolve(new Failure("UNAVAILABLE", "the client is closed")), cancel: () => {} };
    }
    let call: grpc.ClientUnaryCall;
    const outcome = new Promise<Response | Failure>((resolve) => {
      const finishAttempt: grpc.requestCallback<Response> = (error, response) => {
        this.activeCalls.delete(call);
        resolve(error ? this.decodeFailure(error) : (response as Response));
      };
      call = this.channel.makeUnaryRequest(
        method.path,
        viewRequest,
        method.responseType.decode,
        request,
        createMetadata(clusterId),
        finishAttempt,
      );
      this.activeCalls.add(call);
    });
    return { outcome, cancel: () => this.activeCalls.has(call) && call.cancel() };
  }

  openResponseStream<Request, Response>(
    method: Method<Request, Response>,
    request: Uint8Array,
    clusterId: bigint,
  ): ResponseStream<Response> {
    let shared = this.feedChannels.find(({ feedCount }) => feedCount < MAX_CHANNEL_FEED_COUNT);
    if (!shared) {
      shared = { channel: this.createChannel(), feedCount: 0 };
      this.feedChannels.push(shared);
    }
    const call = shared.channel.makeServerStreamRequest(
      method.path,
      viewRequest,
      method.responseType.decode,
      request,
      createMetadata(clusterId),
    );
    shared.feedCount++;
    const status = this.trackCall(call).finally(() => shared.feedCount--);
    const responses: AsyncIterator<Response> = call[Symbol.asyncIterator]();
    const readResponse = async (): Promise<Response | Failure | undefined> => {
      const next = await responses.next().catch(() => undefined); // status has the error.
      if (next && !next.done) {
        return next.value;
      }
      return (await status).code === grpc.status.OK ? undefined : this.decodeFailure(await status);
    };
    return { readResponse, cancel: () => call.cancel() };
  }

  private openRequestStream(clusterId: bigint): RequestStream {
    const { stream } = this;
    if (stream?.clusterId === clusterId && (stream.state !== "ended" || performance.now() - stream.startTime < RECONNECT_MS)) {
      return stream;
    }
    stream?.close("the cluster was replaced");
    const call = this.channel.makeBidiStreamRequest(
      methods.stream.path,
      viewRequest,
      methods.stream.responseType.decode,
      createMetadata(clusterId),
    );
    void this.trackCall(call);
    this.stream = new RequestStream(call, clusterId, this.address);
    return this.stream;
  }

  private async trackCall(call: grpc.ClientReadableStream<unknown>): Promise<grpc.StatusObject> {
    this.activeCalls.add(call);
    const status = await new Promise<grpc.StatusObject>((resolve) => call.on("error", resolve).on("status", resolve));
    this.activeCalls.delete(call);
    return status;
  }

  private decodeFailure({ code, details, metadata }: grpc.StatusObject): Failure {
    const [status] = metadata.get("grpc-status-details-bin");
    // The fields are details of google.rpc.Status, and value of google.protobuf.Any.
    const encodedError = findBytesField(findBytesField(status as Buffer | undefined, 3), 2);
    if (encodedError) {
      return Failure.fromMessage(kv.Error.decode(encodedError));
    }
    // The status 404 of a proxy is UNIMPLEMENTED too.
    const isUnknownMethod = code === grpc.status.UNIMPLEMENTED && details.startsWith("unknown ");
    return new Failure(isUnknownMethod ? "UNKNOWN_METHOD" : (STATUS_CODES[code] ?? "OUTCOME_UNKNOWN"), `${this.address}: ${details}`);
  }
}

function viewRequest(request: Uint8Array): Buffer {
  return viewBytes("request", request);
}

function createMetadata(clusterId: bigint): grpc.Metadata {
  const metadata = new grpc.Metadata();
  metadata.set("tidemark-cluster-id", String(clusterId));
  return metadata;
}

function findBytesField(message: Uint8Array | undefined, fieldNumber: number): Uint8Array | undefined {
  for (const reader = new BinaryReader(message ?? new Uint8Array()); reader.pos < reader.len;) {
    const [number, wireType] = reader.tag();
    if (number === fieldNumber) {
      return reader.bytes();
    }
    reader.skip(wireType);
  }
  return undefined;
}
