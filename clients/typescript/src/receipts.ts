import { setTimeout as sleep } from "node:timers/promises";

import { checkMilliseconds, checkOptions, checkText, encodeOptionalTimestamp, type Timestamp } from "./arguments";
import type { Binding } from "./binding";
import type { Connection } from "./connection";
import { hasErrorCode, TidemarkError } from "./errors";
import { LedgerState, type Purge, PurgeState } from "./generated/api/tidemarkpb/purges";
import { methods } from "./methods";
import { decodeSpan, encodeSpan, type Span } from "./span";

const ERASURE_POLL_MS = 1000;

/** The message Purge of purges.proto, which documents the fields. */
export interface Receipt extends Omit<Purge, "spans"> {
  spans: Span[];
}

/** It also orders the later writes of binding after purge. */
function decodeReceipt(purge: Purge, binding: Binding): Receipt {
  // A given-up purge may have committed only on a predecessor, and a cluster refuses a future timestamp that it has not issued.
  if (purge.state !== PurgeState.GIVEN_UP) {
    binding.observeTimestamp(purge.commitTimestamp);
  }
  return { ...purge, spans: purge.spans.map(decodeSpan) };
}

/** Throws if purge will never be erased. */
function isErased({ id, state, ledgerState }: Purge): boolean {
  if (ledgerState === LedgerState.FENCED) {
    throw new TidemarkError("PRECONDITION_FAILED", `purge ${id} may not apply to the backups, which another cluster has taken over`);
  }
  if (state === PurgeState.GIVEN_UP) {
    throw new TidemarkError("PRECONDITION_FAILED", `a recovery may have given up purge ${id}; repeat it`);
  }
  if (state === PurgeState.UNDONE) {
    throw new TidemarkError("PRECONDITION_FAILED", `purge ${id} was undone`);
  }
  return state === PurgeState.ERASED && ledgerState !== LedgerState.PENDING;
}

/** The receipts of purges. */
export class Receipts {
  /** @internal */
  constructor(private readonly connection: Connection) {}

  /** Returns the receipt of WriteResult.purgeId, or fails with NOT_FOUND. */
  async getById(purgeId: string): Promise<Receipt> {
    return this.fetchReceipt({ id: checkText("purgeId", purgeId) });
  }

  /** Returns the receipt of the purge with this name, or fails with NOT_FOUND. */
  async getByName(name: string): Promise<Receipt> {
    return this.fetchReceipt({ name: checkText("name", name) });
  }

  /**
   * Yields the receipts of the purges that overlap span, newest first. Without span it needs the monitor role.
   * The list has every acknowledged purge whose receipt has not expired, so it needs the leader of every shard.
   */
  async *list(options: { span?: Span | undefined; committedAfter?: Timestamp | undefined } = {}): AsyncGenerator<Receipt, void> {
    checkOptions(options, "span", "committedAfter");
    const { binding } = this.connection;
    const request = {
      span: options.span === undefined ? undefined : encodeSpan(options.span),
      committedAfter: encodeOptionalTimestamp("committedAfter", options.committedAfter),
      waitForReceipts: true,
      readsLedgerState: true,
      pageToken: "",
    };
    do {
      const page = await this.connection.readMessage(methods.listPurges, request, binding);
      yield* page.purges.map((purge) => decodeReceipt(purge, binding));
      request.pageToken = page.nextPageToken;
    } while (request.pageToken);
  }

  /** Returns the receipt once no file of any node holds a covered version. It outlasts outages, and fails with UNAVAILABLE after timeoutMs. */
  async waitForErasure(purgeId: string, timeoutMs = Infinity): Promise<Receipt> {
    const { binding } = this.connection;
    const request = { id: checkText("purgeId", purgeId), readsLedgerState: true };
    const deadline = performance.now() + checkMilliseconds("timeoutMs", timeoutMs, Infinity);
    const limitDuration = (durationMs: number): number => Math.max(Math.min(durationMs, deadline - performance.now()), 0);
    while (performance.now() < deadline) {
      try {
        const purge = await this.connection.readMessage(methods.getPurge, request, binding, limitDuration(this.connection.timeoutMs));
        if (isErased(purge)) {
          return decodeReceipt(purge, binding);
        }
      } catch (error) {
        if (!hasErrorCode(error, "UNAVAILABLE", "OVERLOADED")) {
          throw error;
        }
      }
      await sleep(limitDuration(ERASURE_POLL_MS));
    }
    throw new TidemarkError("UNAVAILABLE", `purge ${purgeId} is not reported erased after ${timeoutMs} ms`);
  }

  private async fetchReceipt(selector: { id: string } | { name: string }): Promise<Receipt> {
    const { binding } = this.connection;
    return decodeReceipt(await this.connection.readMessage(methods.getPurge, { ...selector, readsLedgerState: true }, binding), binding);
  }
}
