import { checkCount, checkFlag, checkOptions, checkText } from "./arguments";
import type { Connection } from "./connection";
import * as retention from "./generated/api/tidemarkpb/retention";
import { methods } from "./methods";
import { decodeSpan, encodeSpan, type Span } from "./span";
import { createRequestId, type Writer } from "./writer";

/** Removes the rows of its span that are older than keepSeconds, except where an inner policy applies. */
export interface RetentionPolicy {
  /** New after each change. The receipts of the policy's purges have it. */
  id: string;
  span: Span;
  /** Infinity exempts the span from the policies around it. */
  keepSeconds: number;
  /** The commit timestamp of the change. */
  timestamp: bigint;
}

export interface RetentionOptions {
  /** Permits a shortening above the limits of a purge. */
  allowLarge?: boolean;
  /** A change that shortens the retention of a key fails with PRECONDITION_FAILED. */
  refuseShortening?: boolean;
  /** The change fails with PRECONDITION_FAILED unless the span's policy has this ID. */
  ifPolicyId?: string;
}

function decodePolicy({ id, span, keepSeconds, timestamp } = retention.RetentionPolicy.create()): RetentionPolicy {
  return { id, span: decodeSpan(span), keepSeconds: Number(keepSeconds) || Infinity, timestamp };
}

/** Retention policies, whose spans must be nested or disjoint. A change applies to its whole span or to none of it. */
export class Retention {
  /** @internal */
  constructor(
    private readonly connection: Connection,
    private readonly writer: Writer,
  ) {}

  /** Adds a policy, or replaces that of the same span. */
  async set(span: Span, keepSeconds: number, options: RetentionOptions = {}): Promise<RetentionPolicy> {
    const keepsForever = keepSeconds === Infinity;
    const fields = keepsForever ? { keepsForever } : { keepSeconds: BigInt(checkCount("keepSeconds", keepSeconds, 2 ** 32)) };
    return decodePolicy((await this.changePolicy(methods.setRetention, span, options, fields)).policy);
  }

  /** Removes the policy of exactly span, if it has one. The enclosing policy, which may be shorter, then governs its keys. */
  async remove(span: Span, options: RetentionOptions = {}): Promise<void> {
    await this.changePolicy(methods.removeRetention, span, options, {});
  }

  /** Yields the policies that overlap span, by start key and the outer one first. */
  async *list(span: Span): AsyncGenerator<RetentionPolicy, void> {
    const { binding } = this.connection;
    const request = retention.ListRetentionRequest.create({ span: encodeSpan(span) });
    do {
      const page = await this.connection.readMessage(methods.listRetention, request, binding);
      yield* page.policies.map((policy) => decodePolicy(policy));
      request.pageToken = page.nextPageToken;
    } while (request.pageToken.length > 0);
  }

  private changePolicy(
    method: typeof methods.setRetention,
    span: Span,
    options: RetentionOptions,
    fields: Partial<retention.ChangeRetentionRequest>,
  ): Promise<retention.ChangeRetentionResponse> {
    checkOptions(options, "allowLarge", "refuseShortening", "ifPolicyId");
    const request = {
      ...fields,
      span: encodeSpan(span),
      id: createRequestId(),
      allowLarge: checkFlag("allowLarge", options.allowLarge),
      refusesShortening: checkFlag("refuseShortening", options.refuseShortening),
      ifPolicyId: "ifPolicyId" in options ? checkText("ifPolicyId", options.ifPolicyId) : "",
    };
    return this.writer.applyFencedChange(method, request, [request.span]);
  }
}
