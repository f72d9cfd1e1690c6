import type * as kv from "./generated/api/tidemarkpb/kv";
import { methods } from "./methods";

/** The request for the default start of a feed. The client's later reads and writes of span wait for it, so that they cannot overtake it. */
export interface FeedStart {
  span: kv.Span;
  /** It resolves once the start is fixed or has failed, or the feed is closed. */
  finished: Promise<unknown>;
}

const READ_PATHS = [methods.get.path, methods.multiGet.path, methods.scan.path];

/** Reports whether request writes a key of span, or reads its latest version. */
export function overlapsRequest({ start, end }: kv.Span, path: string, request: unknown): boolean {
  const isBelowEnd = (key: Buffer): boolean => end.length === 0 || key.compare(end) < 0;
  const containsKey = (key: Buffer): boolean => start.compare(key) <= 0 && isBelowEnd(key);
  const overlapsSpan = (span: kv.Span): boolean => isBelowEnd(span.start) && (span.end.length === 0 || start.compare(span.end) < 0);
  if (path === methods.write.path) {
    const { mutations, rangeDeletes } = request as kv.WriteRequest;
    return mutations.some(({ key }) => containsKey(key)) || rangeDeletes.some(overlapsSpan);
  }
  const { key, keys, span, readTimestamp } = request as Partial<kv.GetRequest & kv.MultiGetRequest & kv.ScanRequest>;
  return READ_PATHS.includes(path) && !readTimestamp && (span ? overlapsSpan(span) : (key ? [key] : (keys ?? [])).some(containsKey));
}
