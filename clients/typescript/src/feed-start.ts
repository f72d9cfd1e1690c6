import type * as kv from "./generated/api/tidemarkpb/kv";
import { methods } from "./methods";

/** The client's later calls can overtake the request for a feed's start. The feed then begins at the earliest of them in its span. */
export class FeedStart {
  /** The feed must have every change above it. */
  timestamp = 2n ** 64n;

  constructor(private readonly span: kv.Span) {}

  observeCall(path: string, request: unknown, response: unknown): void {
    const read = request as Partial<kv.GetRequest & kv.MultiGetRequest & kv.ScanRequest>;
    if (path === methods.write.path) {
      const [{ mutations, rangeDeletes }, { commitTimestamp, alreadyRun }] = [request as kv.WriteRequest, response as kv.WriteResponse];
      if (commitTimestamp && !alreadyRun) {
        this.lowerTimestamp(
          commitTimestamp - 1n,
          mutations.map(({ key }) => key),
          rangeDeletes,
        );
      }
    } else if ([methods.get.path, methods.multiGet.path, methods.scan.path].includes(path) && !read.readTimestamp) {
      const keys = read.key ? [read.key] : (read.keys ?? []);
      this.lowerTimestamp((response as kv.GetResponse).readTimestamp, keys, read.span ? [read.span] : []);
    }
  }

  private lowerTimestamp(timestamp: bigint, keys: Buffer[], spans: kv.Span[]): void {
    const { start, end } = this.span;
    const isBelowEnd = (key: Buffer): boolean => end.length === 0 || key.compare(end) < 0;
    if (
      timestamp < this.timestamp &&
      (keys.some((key) => start.compare(key) <= 0 && isBelowEnd(key)) ||
        spans.some((span) => isBelowEnd(span.start) && (span.end.length === 0 || start.compare(span.end) < 0)))
    ) {
      this.timestamp = timestamp;
    }
  }
}
