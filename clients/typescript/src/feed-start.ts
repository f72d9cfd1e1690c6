import type * as kv from "./generated/api/tidemarkpb/kv";
import { methods } from "./methods";
import { waitWithTimeout } from "./retry";

/** The request for the default start of a feed. The client's later calls of span wait for it, so that they cannot overtake it. */
export interface FeedStart {
  span: kv.Span;
  /** It resolves once the start is fixed or has failed, or the feed is closed. */
  finished: Promise<unknown>;
}

const READ_PATHS = [methods.get.path, methods.multiGet.path, methods.scan.path];

/** Waits for those of starts that request must not overtake. It returns false after timeoutMs. */
export async function waitForFeedStarts(starts: Iterable<FeedStart>, path: string, request: unknown, timeoutMs: number): Promise<boolean> {
  const pending = [...starts].filter(({ span }) => overlapsRequest(span, path, request)).map(({ finished }) => finished);
  return pending.length === 0 || (await waitWithTimeout(Promise.all(pending), timeoutMs)) !== undefined;
}

/** Reports whether request writes a key of span, reads its latest version, or asks for its timestamp. */
function overlapsRequest({ start, end }: kv.Span, path: string, request: unknown): boolean {
  const isBelowEnd = (key: Buffer): boolean => end.length === 0 || key.compare(end) < 0;
  const containsKey = (key: Buffer): boolean => start.compare(key) <= 0 && isBelowEnd(key);
  const overlapsSpan = (span: Pick<kv.Span, "start" | "end">): boolean =>
    isBelowEnd(span.start) && (span.end.length === 0 || start.compare(span.end) < 0);
  if (path === methods.write.path) {
    const { mutations, rangeDeletes } = request as kv.WriteRequest;
    // The placeholder in a stamped key is above any timestamp.
    const overlapsMutation = ({ key, computation }: kv.Mutation): boolean =>
      containsKey(key) ||
      (computation?.keyTimestampOffset !== undefined && overlapsSpan({ start: key.subarray(0, computation.keyTimestampOffset), end: key }));
    return mutations.some(overlapsMutation) || rangeDeletes.some(overlapsSpan);
  }
  if (path === methods.getTimestamp.path) {
    return (request as kv.GetTimestampRequest).spans.some(overlapsSpan);
  }
  if (path === methods.multiScan.path) {
    const { spans, readTimestamp } = request as kv.MultiScanRequest;
    return !readTimestamp && spans.some(overlapsSpan);
  }
  const { key, keys, span, readTimestamp } = request as Partial<kv.GetRequest & kv.MultiGetRequest & kv.ScanRequest>;
  return READ_PATHS.includes(path) && !readTimestamp && (span ? overlapsSpan(span) : (key ? [key] : (keys ?? [])).some(containsKey));
}
