import { type Ancestry, Binding, getClusterId, selectLatest } from "./binding";
import { CutoffBatcher } from "./cutoff-batcher";
import { Endpoint } from "./endpoint";
import { EndpointPreference, PROBE_INTERVAL_MS } from "./endpoint-preference";
import { createArgumentError, hasErrorCode, TidemarkError } from "./errors";
import { waitForFeedStarts } from "./feed-start";
import * as kv from "./generated/api/tidemarkpb/kv";
import { encodeMessage, type Method, methods } from "./methods";
import { type Attempt, CLUSTER_MISMATCH, Failure, Retry, waitWithTimeout } from "./retry";
import { SessionToken } from "./session";
import type { Credentials } from "./tls";

/** An earlier node would ignore fields of the requests. */
const API_VERSION = 1;
/** After this long without a response, and a millisecond more for each KiB of the request, a call tries the next endpoint. */
const ATTEMPT_MS = 4000;
/** How long the other endpoints may take to name their cluster once one has answered. */
const CLUSTER_CHECK_MS = 1000;
/** The bounds of the delay before a hedged call asks an endpoint again. */
const [MIN_REPEAT_MS, MAX_REPEAT_MS] = [5, 500];
const FEED_START_PENDING = "the call was not sent, because a feed of its keys has not started";
/** A request for the routes of one key, which a node answers from its memory. */
export const PROBE_REQUEST = kv.GetRoutesRequest.create({ span: { start: Buffer.of(0), end: Buffer.of(0, 0) } });

interface HedgeOptions {
  deadline: number;
  /** The next endpoint is called after this long, or after an outcome. */
  hedgeDelayMs: number;
  clusterId: bigint;
  /** An endpoint is called again after a retryable failure. */
  repeats: boolean;
}

/** The channels to the endpoints of one cluster. Calls go to one endpoint until an attempt fails there, and return once it answers a probe. */
export class Connection {
  /** Only a result of startSession has it. */
  readonly session: { binding: Binding; token: SessionToken } | undefined;
  /** The results of startSession share it. */
  private readonly current: { binding: Binding };
  private readonly endpoints: Endpoint[];
  private readonly preference: EndpointPreference;
  private readonly cutoffs: CutoffBatcher;

  constructor(
    addresses: readonly string[],
    credentials: Credentials | undefined,
    clusterId: bigint,
    readonly timeoutMs: number,
    private readonly cutoffTimeoutMs: number,
  ) {
    this.current = { binding: new Binding([clusterId]) };
    this.endpoints = addresses.map((address) => new Endpoint(address, credentials));
    this.preference = new EndpointPreference(this.endpoints);
    this.cutoffs = new CutoffBatcher(this.hedgeCutoff.bind(this), cutoffTimeoutMs);
  }

  /** The binding of new calls. */
  get binding(): Binding {
    return (this.session ?? this.current).binding;
  }

  /** Returns a view of this connection whose calls belong to a new session of the current cluster. */
  startSession(): Connection {
    const { binding } = this.current;
    return Object.create(this, { session: { value: { binding, token: new SessionToken(binding.clusterId) } } });
  }

  getSessionToken(): SessionToken {
    if (!this.session) {
      throw createArgumentError("the client has no session; use the result of startSession");
    }
    return this.session.token;
  }

  close(): void {
    this.current.binding.endCause = new TidemarkError("CLOSED", "the client is closed");
    for (const endpoint of this.endpoints) {
      endpoint.close();
    }
  }

  /** Binds to the latest successor of the expected cluster, or of the only one that the endpoints name. */
  async findCluster(): Promise<void> {
    const expectedId = this.binding.clusterId;
    const retry = new Retry(this.timeoutMs, this.binding);
    for (let timeoutMs = CLUSTER_CHECK_MS; ; timeoutMs *= 2) {
      const { ancestries, failure } = await this.fetchAncestries(this.listEndpoints(), Math.min(timeoutMs, retry.getRemainingMs()));
      const candidates = [...ancestries.values()];
      const clusters = [...ancestries].map(([{ address }, ancestry]) => `${getClusterId(ancestry)} at ${address}`).join(", ");
      if (!expectedId && new Set(candidates.map(([firstId]) => firstId)).size > 1) {
        throw createArgumentError(`the endpoints name several clusters: ${clusters}`);
      }
      for (const endpoint of this.listEndpoints()) {
        const ancestry = ancestries.get(endpoint);
        if (ancestry && (!expectedId || ancestry.includes(expectedId)) && selectLatest(ancestry, candidates).length === ancestry.length) {
          this.current.binding = new Binding(ancestry);
          this.preference.selectEndpoint(endpoint);
          return;
        }
      }
      const mismatch = new Failure("UNAVAILABLE", `${CLUSTER_MISMATCH} ${clusters}, expected cluster ${expectedId}`);
      await retry.waitAfterFailure(failure.isFinal || ancestries.size === 0 ? failure : mismatch);
    }
  }

  /** Returns a cutoff that arrived within cutoffTimeoutMs of startTime. A later one would cover the writes sent meanwhile. */
  fetchCutoff(spans: kv.Span[], startTime: number, binding: Binding): Promise<bigint> {
    return this.cutoffs.requestCutoff(spans, startTime, binding);
  }

  /** Is fetchCutoff for a result that may become a read timestamp, which must not be below the start of an earlier feed. */
  async fetchTimestamp(spans: kv.Span[], startTime: number): Promise<bigint> {
    const { binding, cutoffTimeoutMs } = this;
    const remainingMs = startTime + cutoffTimeoutMs - performance.now();
    if (!(await waitForFeedStarts(binding.feedStarts, methods.getTimestamp.path, { spans }, remainingMs))) {
      throw new TidemarkError("CUTOFF_TIMEOUT", `the timestamp was not fixed within ${cutoffTimeoutMs} ms: ${FEED_START_PENDING}`);
    }
    return this.fetchCutoff(spans, startTime, binding);
  }

  private async hedgeCutoff(spans: kv.Span[], startTime: number, binding: Binding): Promise<bigint> {
    const timeoutMs = this.cutoffTimeoutMs;
    const deadline = startTime + timeoutMs;
    const request = { spans, cutoffTimeoutNanoseconds: BigInt(Math.ceil(timeoutMs * 1e6)) };
    const options = {
      deadline,
      hedgeDelayMs: timeoutMs / Math.max(10, this.endpoints.length),
      clusterId: binding.clusterId,
      repeats: true,
    };
    let reason = "no response";
    binding.checkCurrent();
    for await (const [endpoint, outcome] of this.callEndpoints(this.listEndpoints(), methods.getTimestamp, request, options)) {
      if (outcome instanceof Failure) {
        await this.checkForSuccessor(binding, endpoint, outcome, deadline - performance.now());
        if (outcome.isFinal && outcome.code !== "CUTOFF_TIMEOUT") {
          throw outcome.toError();
        }
        reason = outcome.message;
      } else if (performance.now() <= deadline) {
        binding.checkCurrent();
        this.preference.selectEndpoint(endpoint);
        return outcome.timestamp;
      }
    }
    const effect = "nothing was removed, and a new call also covers the rows written since";
    throw new TidemarkError("CUTOFF_TIMEOUT", `the default cutoff was not fixed within ${timeoutMs} ms (${reason}); ${effect}`);
  }

  /** Calls a method without side effects. binding is that of the earlier requests of the same call. */
  async readMessage<Request, Response>(
    method: Method<Request, Response>,
    fields: kv.DeepPartial<Request>,
    binding = this.binding,
    timeoutMs = this.timeoutMs,
  ): Promise<Response> {
    const [request, retry] = [method.requestType.create(fields), new Retry(timeoutMs, binding)];
    for (;;) {
      const outcome = await this.callMethod(method, request, retry);
      if (!(outcome instanceof Failure)) {
        return outcome;
      }
      await retry.waitAfterFailure(outcome);
    }
  }

  /** Sends request until it has a response, or a failure that repeating it cannot change. It throws once retry or its binding ends. */
  async callMethod<Request, Response>(method: Method<Request, Response>, request: Request, retry: Retry): Promise<Response | Failure> {
    let encoded = encodeMessage(method.requestType, request);
    const { binding } = retry;
    if (binding.feedStarts.size > 0) {
      if (!(await waitForFeedStarts(binding.feedStarts, method.path, request, retry.getRemainingMs()))) {
        throw new TidemarkError("UNAVAILABLE", FEED_START_PENDING);
      }
      const read = request as Partial<kv.GetRequest>;
      if (read.session) {
        // Those starts have raised the token.
        read.session = this.getSessionToken().createField(read);
        encoded = encodeMessage(method.requestType, request);
      }
    }
    if (this.preference.claimProbe()) {
      void this.probeHomeEndpoint(binding);
    }
    // A timeout does not tell a slow call from a silent endpoint. So one overdue attempt stays open beside the later ones.
    let overdue: Attempt<Response> | undefined;
    let unknownMethodCount = 0;
    try {
      for (let endpoint = this.preference.endpoint; ;) {
        binding.checkCurrent();
        const attempt = endpoint.startAttempt(method, encoded, binding.clusterId);
        const timeoutMs = Math.min(ATTEMPT_MS + (encoded.length >> 10), retry.getRemainingMs());
        const outcome = await waitWithTimeout(overdue ? Promise.race([overdue.outcome, attempt.outcome]) : attempt.outcome, timeoutMs);
        if (outcome === undefined && overdue === undefined && endpoint.isConnected) {
          overdue = ignoreRetryableFailure(attempt, () => {
            overdue = undefined;
          });
        } else {
          attempt.cancel();
        }
        if (outcome !== undefined && !(outcome instanceof Failure)) {
          if (binding.endCause?.code !== "CLOSED") {
            binding.checkCurrent();
          }
          this.session?.token.observeResponse(request, outcome);
          return outcome;
        }
        const failure =
          outcome instanceof Failure
            ? outcome
            : new Failure("OUTCOME_UNKNOWN", `${endpoint.address}: no response within ${Math.ceil(timeoutMs)} ms`);
        retry.recordFailure(failure);
        if (failure.code === "PRECONDITION_FAILED") {
          binding.observeTimestamp(failure.details.timestamp ?? 0n);
          this.session?.token.observeResponse(request, failure);
        }
        await this.checkForSuccessor(binding, endpoint, failure, retry.getRemainingMs());
        if (failure.isFinal || failure.needsNewRequest) {
          return failure;
        }
        unknownMethodCount = failure.code === "UNKNOWN_METHOD" ? unknownMethodCount + 1 : 0;
        if (unknownMethodCount === this.endpoints.length) {
          return new Failure("PRECONDITION_FAILED", `${failure.message}: upgrade every node, and finalize the upgrade`);
        }
        endpoint = this.skipEndpoint(endpoint);
        await retry.waitAfterFailure(failure);
      }
    } finally {
      overdue?.cancel();
    }
  }

  /** Yields the responses of one call, and then its failure, if any. It fails if a response takes over silenceTimeoutMs. */
  async *readStream<Request, Response>(
    method: Method<Request, Response>,
    request: Request,
    silenceTimeoutMs: number,
    binding: Binding,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<Response | Failure> {
    binding.checkCurrent();
    signal?.throwIfAborted();
    const { endpoint } = this.preference;
    const stream = endpoint.openResponseStream(method, encodeMessage(method.requestType, request), binding.clusterId);
    signal?.addEventListener("abort", stream.cancel);
    try {
      for (;;) {
        const timer = setTimeout(stream.cancel, silenceTimeoutMs);
        const outcome = await stream.readResponse();
        clearTimeout(timer);
        signal?.throwIfAborted();
        binding.checkCurrent();
        if (outcome === undefined) {
          return;
        }
        if (outcome instanceof Failure) {
          await this.checkForSuccessor(binding, endpoint, outcome, silenceTimeoutMs);
          this.skipEndpoint(endpoint);
          return yield outcome;
        }
        yield outcome;
      }
    } finally {
      signal?.removeEventListener("abort", stream.cancel);
      stream.cancel();
    }
  }

  /** Prefers and returns the endpoint after failed. */
  private skipEndpoint(failed: Endpoint): Endpoint {
    this.preference.selectEndpoint(this.endpoints[(this.endpoints.indexOf(failed) + 1) % this.endpoints.length] as Endpoint);
    return this.preference.endpoint;
  }

  /** Prefers the home endpoint again if it answers and reaches its peers. No call waits for that. */
  private async probeHomeEndpoint(binding: Binding): Promise<void> {
    const { homeEndpoint } = this.preference;
    const attempt = homeEndpoint.startAttempt(
      methods.getRoutes,
      encodeMessage(methods.getRoutes.requestType, PROBE_REQUEST),
      binding.clusterId,
    );
    const routes = await waitWithTimeout(attempt.outcome, PROBE_INTERVAL_MS);
    attempt.cancel();
    if (routes !== undefined && !(routes instanceof Failure) && !routes.isIsolated) {
      this.preference.selectEndpoint(homeEndpoint);
    }
  }

  /** Returns the endpoints, from the preferred one on. */
  private listEndpoints(): Endpoint[] {
    const index = this.endpoints.indexOf(this.preference.endpoint);
    return [...this.endpoints.slice(index), ...this.endpoints.slice(0, index)];
  }

  /** Follows a successor if the failure of endpoint reveals one. It throws if binding has ended. */
  private async checkForSuccessor(binding: Binding, endpoint: Endpoint, failure: Failure, remainingMs: number): Promise<void> {
    binding.checkCurrent();
    if (!failure.isClusterMismatch) {
      return;
    }
    const candidates: Ancestry[] = [];
    const findLatest = async (endpoints: Endpoint[]): Promise<Ancestry> => {
      const { ancestries } = await this.fetchAncestries(endpoints, Math.min(remainingMs / 2, CLUSTER_CHECK_MS));
      candidates.push(...ancestries.values());
      return selectLatest(binding.ancestry, candidates);
    };
    try {
      if (getClusterId(await findLatest([endpoint])) !== binding.clusterId) {
        const latest = await findLatest(this.endpoints); // Another endpoint may have a second successor.
        binding.checkCurrent();
        const message = `a recovery has replaced the cluster: cluster ${getClusterId(latest)} is the successor of cluster ${binding.clusterId}`;
        binding.endCause = new TidemarkError("CLUSTER_REPLACED", message);
        this.current.binding = new Binding(latest);
      }
    } catch (error) {
      if (!hasErrorCode(error, "TWO_SUCCESSORS")) {
        throw error;
      }
      binding.endCause ??= error;
    }
    binding.checkCurrent();
  }

  /** Returns the ancestry of whichever cluster answers at each endpoint, and the failure to report if none does. */
  private async fetchAncestries(
    endpoints: Endpoint[],
    timeoutMs: number,
  ): Promise<{ ancestries: Map<Endpoint, Ancestry>; failure: Failure }> {
    const ancestries = new Map<Endpoint, Ancestry>();
    let failure = new Failure("UNAVAILABLE", `no response from ${endpoints.map(({ address }) => address).join(", ")}`);
    const options = { deadline: performance.now() + timeoutMs, hedgeDelayMs: 0, clusterId: 0n, repeats: false };
    for await (const [endpoint, routes] of this.callEndpoints(endpoints, methods.getRoutes, PROBE_REQUEST, options)) {
      if (routes instanceof Failure) {
        failure = failure.isFinal ? failure : routes;
        continue;
      }
      options.deadline = Math.min(options.deadline, performance.now() + CLUSTER_CHECK_MS);
      const ancestry = [...routes.predecessorClusterIds, routes.clusterId];
      ancestries.set(endpoint, ancestry);
      if (routes.apiVersion < API_VERSION && [0n, ...ancestry].includes(this.binding.clusterId)) {
        const message = `node ${routes.nodeId} has API version ${routes.apiVersion}, expected at least ${API_VERSION}`;
        throw createArgumentError(`${message}; upgrade the nodes before the clients`);
      }
    }
    return { ancestries, failure };
  }

  /** Calls the endpoints concurrently, and yields their outcomes until options.deadline, which the caller may lower. */
  private async *callEndpoints<Request, Response>(
    endpoints: Endpoint[],
    method: Method<Request, Response>,
    request: Request,
    options: HedgeOptions,
  ): AsyncGenerator<[Endpoint, Response | Failure]> {
    const encoded = encodeMessage(method.requestType, request);
    const startTime = performance.now();
    const unsent = endpoints.map((endpoint) => ({ endpoint, earliestTime: startTime }));
    const pending = new Map<Endpoint, Attempt<Response>>();
    try {
      for (
        let now = startTime, hedgeTime = now;
        (unsent.length > 0 || pending.size > 0) && now < options.deadline;
        now = performance.now()
      ) {
        this.binding.checkCurrent();
        const [next] = unsent;
        const sendTime = next ? Math.max(hedgeTime, next.earliestTime) : Infinity;
        if (next && sendTime <= now) {
          unsent.shift();
          pending.set(next.endpoint, next.endpoint.startAttempt(method, encoded, options.clusterId));
          hedgeTime = now + options.hedgeDelayMs;
          continue;
        }
        const results = [...pending].map(async ([endpoint, attempt]) => ({ endpoint, outcome: await attempt.outcome }));
        const result = await waitWithTimeout(Promise.race(results), Math.min(sendTime, options.deadline) - now);
        if (result) {
          const { endpoint, outcome } = result;
          pending.delete(endpoint);
          hedgeTime = performance.now();
          if (options.repeats && outcome instanceof Failure && !outcome.isFinal) {
            const delayMs = Math.min(Math.max((hedgeTime - startTime) / 4, MIN_REPEAT_MS), MAX_REPEAT_MS);
            unsent.push({ endpoint, earliestTime: hedgeTime + delayMs });
          }
          yield [endpoint, outcome];
        }
      }
    } finally {
      for (const attempt of pending.values()) {
        attempt.cancel();
      }
    }
  }
}

/** Returns attempt with an outcome that stays pending after a retryable failure, which calls handleFailure instead. */
function ignoreRetryableFailure<Response>(attempt: Attempt<Response>, handleFailure: () => void): Attempt<Response> {
  const outcome = new Promise<Response | Failure>((resolve) => {
    void attempt.outcome.then((result) =>
      result instanceof Failure && !result.isFinal && !result.needsNewRequest ? handleFailure() : resolve(result),
    );
  });
  return { outcome, cancel: attempt.cancel };
}
