// The classification of failed attempts, and backoff.
import { setTimeout as sleep } from "node:timers/promises";

import type { Binding } from "./binding";
import { type ErrorCode, type ErrorDetails, TidemarkError } from "./errors";
import type * as kv from "./generated/api/tidemarkpb/kv";

export type FailureCode = keyof typeof kv.ErrorCode | "NOT_FOUND" | "UNKNOWN_METHOD";

/** The codes that end a call, and what the caller gets. */
const FINAL_CODES: Partial<Record<FailureCode, ErrorCode>> = {
  INVALID_ARGUMENT: "INVALID_ARGUMENT",
  PRECONDITION_FAILED: "PRECONDITION_FAILED",
  SEALED: "SEALED",
  BELOW_GC_THRESHOLD: "BELOW_GC_THRESHOLD",
  REQUEST_EXPIRED: "OUTCOME_UNKNOWN",
  DISK_FULL: "DISK_FULL",
  PERMISSION_DENIED: "PERMISSION_DENIED",
  CUTOFF_TIMEOUT: "CUTOFF_TIMEOUT",
  NOT_FOUND: "NOT_FOUND",
};
/** The cluster records these results under a write's ID, so they hold for every attempt. */
const RECORDED_CODES: FailureCode[] = ["PRECONDITION_FAILED", "SEALED", "BELOW_GC_THRESHOLD", "ABORTED", "STALE_FENCE"];
const [MIN_BACKOFF_MS, MAX_BACKOFF_MS] = [5, 500];
export const CLUSTER_MISMATCH = "the address belongs to cluster";

/** One failed attempt. An attempt without a response has the code OUTCOME_UNKNOWN. */
export class Failure {
  constructor(
    readonly code: FailureCode,
    readonly message: string,
    readonly details: ErrorDetails = {},
    /** That of a failed precondition. */
    readonly readTimestamp = 0n,
  ) {}

  static fromMessage({ code, message, timestamp, preconditionIndex, addPosition, readTimestamp }: kv.Error): Failure {
    const details: ErrorDetails = timestamp ? { timestamp } : {};
    if (code === "ERROR_CODE_PRECONDITION_FAILED") {
      Object.assign(details, addPosition ? { addIndex: addPosition - 1 } : { preconditionIndex });
    }
    return new Failure(code.replace("ERROR_CODE_", "") as FailureCode, message, details, readTimestamp);
  }

  get isFinal(): boolean {
    return this.code in FINAL_CODES;
  }

  /** No further attempt with the same ID and fence can succeed. */
  get needsNewRequest(): boolean {
    return this.code === "ABORTED" || this.code === "STALE_FENCE";
  }

  get isClusterMismatch(): boolean {
    return !this.isFinal && this.message.includes(CLUSTER_MISMATCH);
  }

  toError(): TidemarkError {
    const code = FINAL_CODES[this.code] ?? (this.code === "OVERLOADED" ? "OVERLOADED" : "UNAVAILABLE");
    return new TidemarkError(code, this.message, this.details);
  }
}

/** The retry state of one call. */
export class Retry {
  /** An attempt with the current ID may have been applied. */
  mayHaveApplied = false;
  /** A failure can have followed the claim of a purge's name. */
  mayHaveClaimed = false;
  private readonly deadline: number;
  private backoffMs = MIN_BACKOFF_MS;

  constructor(
    timeoutMs: number,
    readonly binding: Binding,
    /** The call changes holds, seals or policies, where any retryable failure can follow the effect. */
    private readonly isFencedChange = false,
  ) {
    this.deadline = performance.now() + timeoutMs;
  }

  getRemainingMs(): number {
    return Math.max(this.deadline - performance.now(), 0);
  }

  recordFailure(failure: Failure): void {
    if (failure.code === "OUTCOME_UNKNOWN" || failure.code === "UNRECOGNIZED") {
      this.mayHaveApplied = true;
    } else if (this.isFencedChange) {
      this.mayHaveApplied ||= !failure.isFinal && failure.code !== "UNKNOWN_METHOD" && failure.code !== "STALE_FENCE";
    } else if (RECORDED_CODES.includes(failure.code)) {
      this.mayHaveApplied = false;
    }
    this.mayHaveClaimed ||= !failure.isFinal && failure.code !== "OVERLOADED";
  }

  /** Resolves when the next attempt is due. It throws the failure if that is final, or if the deadline comes first. */
  async waitAfterFailure(failure: Failure): Promise<void> {
    const delayMs = (this.backoffMs * (1 + Math.random())) / 2;
    if (failure.isFinal || this.getRemainingMs() <= 2 * delayMs) {
      throw failure.toError();
    }
    await sleep(delayMs);
    this.backoffMs = Math.min(2 * this.backoffMs, MAX_BACKOFF_MS);
  }
}

/** Resolves as promise does, or to undefined after timeoutMs. */
export function waitWithTimeout<Result>(promise: Promise<Result>, timeoutMs: number): Promise<Result | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(resolve, Math.max(Math.ceil(timeoutMs), 0), undefined);
    void promise.then(resolve, reject).then(() => clearTimeout(timer));
  });
}

/** One request to one endpoint. */
export interface Attempt<Response> {
  /** It never rejects. */
  outcome: Promise<Response | Failure>;
  /** It has no effect once outcome has resolved. */
  cancel(): void;
}
