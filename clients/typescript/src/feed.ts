import type { Timestamp } from "./arguments";
import type { Binding } from "./binding";
import type { Connection } from "./connection";
import { TidemarkError } from "./errors";
import type { FeedStart } from "./feed-start";
import type * as feed from "./generated/api/tidemarkpb/feed";
import type * as kv from "./generated/api/tidemarkpb/kv";
import { methods } from "./methods";
import { Failure, Retry } from "./retry";
import { decodeSpan, type Span } from "./span";

/**
 * Even a stalled feed has a response every three seconds. A slow link needs longer for a large one, so this doubles after each stream
 * that has begun, and has then timed out without advancing the feed.
 */
const SILENCE_MS = 6000;

/** An event of a feed. The timestamp of a change is its commit. */
export type FeedEvent =
  /** origin is the timestamp that reads return. It differs from timestamp only for a loaded row. */
  | { type: "put"; timestamp: bigint; key: Buffer; value: Buffer; origin: bigint }
  | { type: "delete"; timestamp: bigint; key: Buffer }
  /** Removes the rows in span that have a lower timestamp and an origin at or below cutoff. One purge's events share purgeId. */
  | { type: "deleteRange"; timestamp: bigint; span: Span; cutoff: bigint; purgeId: string }
  /** No later event has a timestamp at or below this one. */
  | { type: "resolved"; timestamp: bigint; clusterId: bigint };

export interface WatchOptions {
  /**
   * The feed has the changes above this timestamp. The default is requested at the call, and this client's later reads,
   * writes and getTimestamp of the span wait for it.
   */
  fromTimestamp?: Timestamp | undefined;
  /** The feed ends once it has resolved this timestamp. */
  untilTimestamp?: Timestamp | undefined;
  /** That of the event which resolved fromTimestamp. On any other cluster, the feed fails with CLUSTER_REPLACED. */
  clusterId?: bigint | undefined;
  /** Ends the feed, which then throws the signal's reason. */
  signal?: AbortSignal | undefined;
}

function decodeChange({ timestamp, key, value, origin, span, cutoff, purgeId, delete: isDelete }: feed.Change): FeedEvent {
  if (span) {
    return { type: "deleteRange", timestamp, span: decodeSpan(span), cutoff, purgeId };
  }
  return isDelete ? { type: "delete", timestamp, key } : { type: "put", timestamp, key, value, origin };
}

/**
 * Yields the events of request, which this advances to the last resolved timestamp.
 * The client's timeout limits the start, and the time for which only other clusters answer, as after a restore.
 */
export async function* readEvents(
  connection: Connection,
  binding: Binding,
  request: feed.WatchRequest,
  signal: AbortSignal | undefined,
): AsyncGenerator<FeedEvent, void> {
  let retry = new Retry(connection.timeoutMs, binding);
  let mismatchDeadline = Infinity;
  for (let resolvedTimestamp = 0n, silenceMs = SILENCE_MS; ;) {
    const start = resolvedTimestamp;
    let failure: Failure | undefined;
    let responseTime = Infinity;
    for await (const response of connection.readStream(methods.watch, request, silenceMs, binding, signal)) {
      if (response instanceof Failure) {
        failure = response;
        break;
      }
      mismatchDeadline = Infinity;
      binding.observeTimestamp(response.resolvedTimestamp);
      connection.session?.token.observeFeed(request, response);
      for (const change of response.changes) {
        binding.observeTimestamp(change.timestamp);
        yield decodeChange(change);
      }
      if (response.resolvedTimestamp > resolvedTimestamp) {
        resolvedTimestamp = request.fromTimestamp = response.resolvedTimestamp;
        retry = new Retry(Infinity, binding);
        yield { type: "resolved", timestamp: resolvedTimestamp, clusterId: response.clusterId };
      }
      responseTime = performance.now();
    }
    if (!failure) {
      return;
    }
    if (resolvedTimestamp !== start) {
      silenceMs = SILENCE_MS;
    } else if (performance.now() - responseTime >= 0.9 * silenceMs) {
      silenceMs *= 2;
    }
    if (failure.isClusterMismatch) {
      mismatchDeadline = Math.min(mismatchDeadline, performance.now() + connection.timeoutMs);
      if (performance.now() > mismatchDeadline) {
        throw new TidemarkError("CLUSTER_REPLACED", failure.message);
      }
    } else if (failure.code !== "OUTCOME_UNKNOWN") {
      mismatchDeadline = Infinity;
    }
    await retry.waitAfterFailure(failure);
  }
}

/** Is readEvents, but fixes the default start now. No stream stays open for it, because the feed may never be read. */
export function startEvents(
  connection: Connection,
  binding: Binding,
  request: feed.WatchRequest,
  signal: AbortSignal | undefined,
): AsyncGenerator<FeedEvent, void> {
  const probe = readEvents(connection, binding, { ...request }, signal);
  const firstEvent = probe.next().finally(() => probe.return());
  let onClose = (): void => {};
  const closed = new Promise<void>((resolve) => {
    onClose = resolve;
  });
  const finishStart = (): boolean => binding.feedStarts.delete(start);
  // The first iteration throws a failure.
  const start: FeedStart = { span: request.span as kv.Span, finished: Promise.race([firstEvent, closed]).then(finishStart, finishStart) };
  binding.feedStarts.add(start);
  const events = (async function* () {
    request.fromTimestamp = (await firstEvent).value?.timestamp ?? 0n;
    yield* readEvents(connection, binding, request, signal);
  })();
  // A finally clause runs neither before the first iteration nor during a pending one.
  const closeEvents = events.return.bind(events);
  events.return = (value) => {
    onClose();
    return closeEvents(value);
  };
  return events;
}
