import type { Binding } from "./binding";
import { hasErrorCode } from "./errors";
import type * as kv from "./generated/api/tidemarkpb/kv";

/** Up to this many purges that begin together have a request each, so that none depends on the shards of another. */
const MAX_SEPARATE_COUNT = 8;
const MAX_SHARED_COUNT = 512;
/** A shared request that fails or stalls is divided into this many. Three divisions fit in the timeout, and leave one purge in each. */
const [PART_COUNT, STALL_SHARE] = [8, 1 / 4];

type FetchCutoff = (spans: kv.Span[], startTime: number, binding: Binding) => Promise<bigint>;

interface Waiter {
  spans: kv.Span[];
  startTime: number;
  isDone: boolean;
  resolve(cutoff: bigint): void;
  reject(error: unknown): void;
}

/** Joins the requests that are made before the next microtask. A cutoff of their union is a cutoff of each. */
export class CutoffBatcher {
  private readonly unsent = new Map<Binding, Waiter[]>();

  constructor(
    private readonly fetchCutoff: FetchCutoff,
    private readonly timeoutMs: number,
  ) {}

  requestCutoff(spans: kv.Span[], startTime: number, binding: Binding): Promise<bigint> {
    if (spans.length === 0) {
      return this.fetchCutoff(spans, startTime, binding);
    }
    return new Promise((resolve, reject) => {
      const waiters = this.unsent.get(binding) ?? [];
      if (waiters.push({ spans, startTime, isDone: false, resolve, reject }) === 1) {
        this.unsent.set(binding, waiters);
        queueMicrotask(() => this.sendWaiters(waiters, binding));
      }
    });
  }

  private sendWaiters(waiters: Waiter[], binding: Binding): void {
    this.unsent.delete(binding);
    waiters.sort((left, right) => (left.spans[0] as kv.Span).start.compare((right.spans[0] as kv.Span).start));
    this.startRequests(waiters, waiters.length <= MAX_SEPARATE_COUNT ? 1 : MAX_SHARED_COUNT, binding);
  }

  private startRequests(waiters: Waiter[], sharedCount: number, binding: Binding): void {
    for (let index = 0; index < waiters.length; index += sharedCount) {
      void this.fetchSharedCutoff(waiters.slice(index, index + sharedCount), binding);
    }
  }

  /** The span of one waiter may be denied, or its shard unavailable. So only the outcome of its own request fails it early. */
  private async fetchSharedCutoff(waiters: Waiter[], binding: Binding): Promise<void> {
    let isDivided = false;
    const divideRequest = (): void => {
      if (waiters.length > 1 && !isDivided) {
        isDivided = true;
        this.startRequests(
          waiters.filter((waiter) => !waiter.isDone),
          Math.ceil(waiters.length / PART_COUNT),
          binding,
        );
      }
    };
    const timer = setTimeout(divideRequest, this.timeoutMs * STALL_SHARE);
    try {
      const startTime = Math.min(...waiters.map((waiter) => waiter.startTime));
      const cutoff = await this.fetchCutoff(
        waiters.flatMap((waiter) => waiter.spans),
        startTime,
        binding,
      );
      for (const waiter of waiters) {
        waiter.isDone = true;
        waiter.resolve(cutoff);
      }
    } catch (error) {
      if (!hasErrorCode(error, "CUTOFF_TIMEOUT")) {
        divideRequest();
      }
      for (const waiter of isDivided ? [] : waiters) {
        waiter.isDone = true;
        waiter.reject(error);
      }
    } finally {
      clearTimeout(timer);
    }
  }
}
