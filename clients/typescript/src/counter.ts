import { viewBytes } from "./arguments";
import { createArgumentError } from "./errors";

const COUNTER_BYTES = 16;

/** The value that adds store. */
export interface Counter {
  total: bigint;
  /** The commit timestamp of the add that found the key absent. If it is at or below the cutoff of a purge, total includes purged adds. */
  since: bigint;
}

/** Decodes the value of a row. */
export function parseCounter(value: Uint8Array): Counter {
  const bytes = viewBytes("value", value);
  if (bytes.length !== COUNTER_BYTES) {
    throw createArgumentError(`value has ${bytes.length} bytes, expected the ${COUNTER_BYTES} of a counter`);
  }
  return { total: bytes.readBigInt64BE(0), since: bytes.readBigUInt64BE(8) };
}
