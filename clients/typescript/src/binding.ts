import { TidemarkError } from "./errors";
import type { FeedStart } from "./feed-start";

/** The IDs of a cluster's predecessors, oldest first, and then its own. Each recovery founds a successor. */
export type Ancestry = readonly bigint[];

export function getClusterId(ancestry: Ancestry): bigint {
  return ancestry.at(-1) ?? 0n;
}

/** Returns the latest successor of own among candidates, or else its own cluster. It ignores predecessors and unrelated clusters. */
export function selectLatest(own: Ancestry, candidates: readonly Ancestry[]): Ancestry {
  const latest = candidates.reduce((latest, candidate) => (candidate.includes(getClusterId(latest)) ? candidate : latest), own);
  const conflict = candidates.find((candidate) => candidate[0] === latest[0] && !latest.includes(getClusterId(candidate)));
  if (conflict) {
    const message = `clusters ${getClusterId(latest)} and ${getClusterId(conflict)} are two successors of cluster ${conflict[0]}`;
    throw new TidemarkError("TWO_SUCCESSORS", `${message}; stop the nodes of one, and connect again`);
  }
  return latest;
}

/** A client's use of one cluster. Each call ends with its binding, so no ID, cutoff, fence or timestamp reaches a successor. */
export class Binding {
  readonly clusterId: bigint;
  endCause: TidemarkError | undefined;
  /** The highest commit or read timestamp of any response. */
  highestTimestamp = 0n;
  /** A node has reported a cluster version with timestamp keys, adds and several preconditions. */
  hasExtendedWrites = false;
  /** The unfinished ones. */
  readonly feedStarts = new Set<FeedStart>();

  constructor(readonly ancestry: Ancestry) {
    this.clusterId = getClusterId(ancestry);
  }

  observeTimestamp(timestamp: bigint): void {
    if (timestamp > this.highestTimestamp) {
      this.highestTimestamp = timestamp;
    }
  }

  /** Throws if the cluster was replaced, or the client closed. */
  checkCurrent(): void {
    if (this.endCause) {
      throw new TidemarkError(this.endCause.code, this.endCause.message);
    }
  }
}
