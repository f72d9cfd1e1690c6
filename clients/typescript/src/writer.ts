import { randomBytes } from "node:crypto";

import { type Connection, PROBE_REQUEST } from "./connection";
import { createArgumentError, type ErrorCode, hasErrorCode, TidemarkError } from "./errors";
import type * as kv from "./generated/api/tidemarkpb/kv";
import { type Method, methods } from "./methods";
import { Failure, Retry } from "./retry";

const EXTENDED_WRITES_VERSION = 3;
/** The refusals after which a named purge releases its claim. A node cannot tell whether its refusal arrives. */
const RELEASING_CODES: ErrorCode[] = ["INVALID_ARGUMENT", "DISK_FULL", "PRECONDITION_FAILED", "SEALED", "BELOW_GC_THRESHOLD"];

/** Returns a random 64-bit number other than zero. */
function generateId(): bigint {
  return randomBytes(8).readBigUInt64LE() | 1n;
}

export function createRequestId(clientId = generateId(), sequence = 1): kv.RequestId {
  return { clientId, sequence: BigInt(sequence), timestamp: BigInt(Date.now()) * 1_000_000n, unboundClientId: 0n };
}

/** Issues the request IDs of a client and its sessions. */
export class Sequencer {
  private readonly clientId = generateId();
  private lastSequence = 0;
  private lowestUnansweredSequence = 1;
  private readonly unansweredSequences = new Set<number>();

  /** Gives request a new ID, whose result the cluster keeps until the returned function is called. */
  assignId(request: kv.WriteRequest): () => void {
    const sequence = ++this.lastSequence;
    this.unansweredSequences.add(sequence);
    while (!this.unansweredSequences.has(this.lowestUnansweredSequence)) {
      this.lowestUnansweredSequence++;
    }
    request.id = createRequestId(this.clientId, sequence);
    request.lowestUnansweredSequence = BigInt(this.lowestUnansweredSequence);
    return () => this.unansweredSequences.delete(sequence);
  }
}

/** Applies writes and fenced changes at most once, by the protocols of docs/api.md. */
export class Writer {
  constructor(
    private readonly connection: Connection,
    private readonly sequencer: Sequencer,
  ) {}

  /** Modifies request. startTime is the performance.now() at which the caller's call began. */
  async writeBatch(request: kv.WriteRequest, startTime: number): Promise<kv.WriteResponse> {
    const retry = new Retry(this.connection.timeoutMs, this.connection.binding);
    const { purge } = request;
    let claimedCutoff: bigint | undefined;
    try {
      if (request.rangeDeletes.length > 0 && !request.cutoff && !purge?.seal) {
        await this.setDefaultCutoff(request, startTime, retry);
      }
      if (!retry.binding.hasExtendedWrites && (request.preconditions.length > 0 || request.mutations.some((put) => put.computation))) {
        await this.checkExtendedWrites(retry);
      }
      if (purge?.name) {
        purge.runId = generateId();
      }
      if (purge?.name && !purge.seal) {
        // The name gets its cutoff first, so that the rerun after an unknown outcome cannot take a later one.
        purge.claimsOnly = true;
        const claim = await this.sendWrite(request, retry);
        if (claim.commitTimestamp) {
          return claim;
        }
        claimedCutoff = claim.cutoff;
        [purge.claimsOnly, purge.keepsClaim, retry.mayHaveApplied] = [false, true, false];
      }
      return await this.sendWrite(request, retry);
    } catch (failure) {
      if (!(failure instanceof TidemarkError)) {
        throw failure;
      }
      const mayHoldName = claimedCutoff !== undefined || (Boolean(purge?.name) && retry.mayHaveClaimed);
      const error = await this.resolveFailure(failure, request, retry, mayHoldName);
      if (retry.binding.endCause?.code !== "CLOSED") {
        retry.binding.checkCurrent(); // That error has no cutoff, which the caller could pass to the successor.
      }
      const cutoff = claimedCutoff || request.cutoff;
      throw cutoff ? new TidemarkError(error.code, error.message, { ...error.details, cutoff }) : error;
    }
  }

  /** Sends a change with a fence, which keeps a delayed attempt from undoing a later change. sealSpans is as in GetFenceRequest. */
  async applyFencedChange<Request extends { fence: kv.Fence | undefined; id?: kv.RequestId | undefined }, Response>(
    method: Method<Request, Response>,
    fields: kv.DeepPartial<Request>,
    sealSpans: kv.Span[],
  ): Promise<Response> {
    const request = method.requestType.create(fields);
    const retry = new Retry(this.connection.timeoutMs, this.connection.binding, true);
    try {
      for (;;) {
        request.fence = await this.fetchFence(sealSpans, retry);
        const outcome = await this.sendRequest(method, request, retry);
        if (!(outcome instanceof Failure)) {
          return outcome;
        }
        if (outcome.code !== "STALE_FENCE") {
          throw outcome.toError(); // After ABORTED, a later change has reversed this one.
        }
        await retry.waitAfterFailure(outcome);
      }
    } catch (error) {
      // NOT_FOUND says that a hold is released, whichever attempt did that.
      const isUnknown = error instanceof TidemarkError && retry.mayHaveApplied && !error.mayHaveApplied && error.code !== "NOT_FOUND";
      throw isUnknown ? new TidemarkError("OUTCOME_UNKNOWN", `the change may have been applied: ${error.message}`) : error;
    }
  }

  /** Returns the error that describes all attempts of a write. A refusal is reported only once the name is as before the run. */
  private async resolveFailure(
    failure: TidemarkError,
    request: kv.WriteRequest,
    retry: Retry,
    mayHoldName: boolean,
  ): Promise<TidemarkError> {
    const { purge } = request;
    if (retry.mayHaveApplied || failure.mayHaveApplied) {
      return purge?.claimsOnly
        ? new TidemarkError("UNAVAILABLE", `the purge removed nothing, because the claim of its name is not confirmed: ${failure.message}`)
        : new TidemarkError("OUTCOME_UNKNOWN", `the write may have been applied: ${failure.message}`);
    }
    if (!purge || !mayHoldName) {
      return failure;
    }
    let isInterrupted = hasErrorCode(failure, "OVERLOADED", "PERMISSION_DENIED");
    if (RELEASING_CODES.includes(failure.code) && !purge.seal) {
      purge.claimsOnly = purge.releasesClaim = true;
      isInterrupted = (await this.sendWrite(request, retry).catch(() => undefined)) === undefined;
    }
    const message = `the purge removed nothing, but was interrupted, and its name may keep this run's cutoff: ${failure.message}`;
    return isInterrupted ? new TidemarkError("UNAVAILABLE", message) : failure;
  }

  private async setDefaultCutoff(request: kv.WriteRequest, startTime: number, retry: Retry): Promise<void> {
    const { purge } = request;
    if (purge?.name) {
      [purge.requiresClaim, purge.cutoffArgument] = [true, "default"];
    }
    try {
      request.cutoff = await this.connection.fetchCutoff(request.rangeDeletes, startTime, retry.binding);
    } catch (error) {
      // A rerun of a named purge needs no cutoff, because it has that of the first run.
      if (!purge?.name || !hasErrorCode(error, "CUTOFF_TIMEOUT")) {
        throw error;
      }
    }
  }

  /** A node of an earlier release would ignore the fields, and store a placeholder or skip a precondition. */
  private async checkExtendedWrites(retry: Retry): Promise<void> {
    const { clusterVersion } = await this.connection.readMessage(methods.getRoutes, PROBE_REQUEST, retry.binding, retry.getRemainingMs());
    if (clusterVersion < EXTENDED_WRITES_VERSION) {
      const features = "commit timestamps, adds and several preconditions";
      throw createArgumentError(`${features} need cluster version ${EXTENDED_WRITES_VERSION}: finalize the upgrade`);
    }
    retry.binding.hasExtendedWrites = true;
  }

  /** All attempts have the same cutoff, and the same ID and fence until no attempt with those can apply. */
  private async sendWrite(request: kv.WriteRequest, retry: Retry): Promise<kv.WriteResponse> {
    for (;;) {
      if (request.purge?.seal) {
        request.purge.fence = await this.fetchFence(request.rangeDeletes, retry);
      }
      const releaseId = this.sequencer.assignId(request);
      request.afterTimestamp = retry.binding.highestTimestamp;
      const outcome = await this.sendRequest(methods.write, request, retry).finally(releaseId);
      if (!(outcome instanceof Failure)) {
        retry.binding.observeTimestamp(outcome.commitTimestamp);
        return outcome;
      }
      await retry.waitAfterFailure(outcome);
    }
  }

  private async sendRequest<Request extends { id?: kv.RequestId | undefined }, Response>(
    method: Method<Request, Response>,
    request: Request,
    retry: Retry,
  ): Promise<Response | Failure> {
    for (;;) {
      const outcome = await this.connection.callMethod(method, request, retry);
      const timestamp = outcome instanceof Failure && outcome.code === "REQUEST_EXPIRED" ? outcome.details.timestamp : undefined;
      if (!timestamp || !request.id || timestamp === request.id.timestamp || retry.mayHaveApplied) {
        return outcome;
      }
      request.id.timestamp = timestamp; // No attempt was applied, and the shard accepts only IDs with this timestamp.
    }
  }

  private fetchFence(sealSpans: kv.Span[], retry: Retry): Promise<kv.Fence> {
    return this.connection.readMessage(methods.getFence, { sealSpans }, retry.binding, retry.getRemainingMs());
  }
}
