/** The reason for a failed call. */
export type ErrorCode =
  /** An argument has the wrong type, is empty or exceeds a limit. */
  | "INVALID_ARGUMENT"
  /** The change is applied wholly or not at all, possibly later. */
  | "OUTCOME_UNKNOWN"
  | "PRECONDITION_FAILED"
  /** The batch puts a key of a sealed span. */
  | "SEALED"
  /** The timestamp is older than the retained history. */
  | "BELOW_GC_THRESHOLD"
  /** The default cutoff was not fixed in time. A new call also covers the rows that were written since. */
  | "CUTOFF_TIMEOUT"
  /** No node served the call before its timeout. */
  | "UNAVAILABLE"
  /** A queue of the cluster stayed full until the timeout. */
  | "OVERLOADED"
  | "DISK_FULL"
  | "PERMISSION_DENIED"
  /** No receipt has the ID or name. */
  | "NOT_FOUND"
  /** A recovery founded a successor of the call's cluster, which may lack its last writes. Later calls go to the successor. */
  | "CLUSTER_REPLACED"
  /** Two recoveries have continued one cluster. Every further call of the client fails. */
  | "TWO_SUCCESSORS"
  | "CLOSED";

export interface ErrorDetails {
  /** BELOW_GC_THRESHOLD: the threshold. PRECONDITION_FAILED: the key's timestamp, unless it is absent. */
  timestamp?: bigint;
  /** The cutoff of a failed range delete, if it was fixed. Pass it as cutoff to repeat a purge that has no name. */
  cutoff?: bigint;
  /** PRECONDITION_FAILED: the index of a failed precondition among those of the batch. */
  preconditionIndex?: number;
  /** PRECONDITION_FAILED: the index, among the puts, deletes and adds, of an add that would overflow or has found no counter. */
  addIndex?: number;
}

/** A failed call. */
export class TidemarkError extends Error {
  override readonly name = "TidemarkError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly details: ErrorDetails = {},
  ) {
    super(message);
  }

  /** If false, the write or other change was not applied, and never will be. */
  get mayHaveApplied(): boolean {
    return hasErrorCode(this, "OUTCOME_UNKNOWN", "CLUSTER_REPLACED", "TWO_SUCCESSORS");
  }
}

/** Returns whether error is a TidemarkError with one of codes. */
export function hasErrorCode<Code extends ErrorCode>(error: unknown, ...codes: Code[]): error is TidemarkError & { code: Code } {
  return error instanceof TidemarkError && (codes as ErrorCode[]).includes(error.code);
}

export function createArgumentError(message: string): TidemarkError {
  return new TidemarkError("INVALID_ARGUMENT", message);
}
