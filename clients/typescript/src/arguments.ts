// Protobuf reads undefined, zero and empty values as "use the default", which for a range delete is the widest choice.
// So every argument is checked at run time, before it reaches a message.
import { inspect, types } from "node:util";

import { createArgumentError, type TidemarkError } from "./errors";

/** Unix nanoseconds, or a Date. Results are always nanoseconds. */
export type Timestamp = bigint | Date;

/** The start of 1971, which is below every row's timestamp. The nodes refuse earlier ones, to catch a wrong unit. */
const MIN_TIMESTAMP_MS = 31_536_000_000;

export function describeMismatch(parameter: string, value: unknown, expected: string): TidemarkError {
  const actual = inspect(value, { depth: 0, maxArrayLength: 5, maxStringLength: 100 });
  return createArgumentError(`${parameter} is ${actual}, expected ${expected}`);
}

/** Refuses a misspelled option, which would select the default. */
export function checkOptions<Options extends object>(options: Options, ...names: (keyof Options & string)[]): void {
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw describeMismatch("options", options, "an object");
  }
  for (const name of Object.keys(options)) {
    if (!(names as string[]).includes(name)) {
      throw createArgumentError(`options has the property "${name}", expected only ${names.join(", ")}`);
    }
  }
}

export function checkText(parameter: string, value: unknown): string {
  if (typeof value !== "string" || value === "" || !value.isWellFormed()) {
    throw describeMismatch(parameter, value, "non-empty Unicode text");
  }
  return value;
}

export function checkFlag(parameter: string, value: unknown = false): boolean {
  if (typeof value !== "boolean") {
    throw describeMismatch(parameter, value, "a boolean");
  }
  return value;
}

export function checkCount(parameter: string, value: unknown, limit: number): number {
  if (typeof value !== "number" || !Number.isInteger(value) || value < 1 || value > limit) {
    throw describeMismatch(parameter, value, `an integer from 1 to ${limit}`);
  }
  return value;
}

export function checkMilliseconds(parameter: string, value: unknown, limit: number): number {
  if (typeof value !== "number" || !(value > 0 && value <= limit)) {
    throw describeMismatch(parameter, value, `more than 0 and at most ${limit} milliseconds`);
  }
  return value;
}

export function checkUint64(parameter: string, value: unknown, expected = "a bigint from 1 to 2**64 - 1"): bigint {
  if (typeof value !== "bigint" || value === 0n || BigInt.asUintN(64, value) !== value) {
    throw describeMismatch(parameter, value, expected);
  }
  return value;
}

/** Returns Unix nanoseconds, never zero. */
export function encodeTimestamp(parameter: string, value: unknown): bigint {
  if (types.isDate(value) && value.getTime() >= 1000) {
    return checkUint64(parameter, BigInt(Math.max(value.getTime(), MIN_TIMESTAMP_MS)) * 1_000_000n);
  }
  return checkUint64(parameter, value, "Unix nanoseconds as a positive bigint, or a Date after the Unix epoch");
}

export function encodeOptionalTimestamp(parameter: string, value: unknown): bigint {
  return value === undefined ? 0n : encodeTimestamp(parameter, value);
}

/** Returns a Buffer that shares the memory of value. */
export function viewBytes(parameter: string, value: unknown): Buffer {
  if (!types.isUint8Array(value)) {
    throw createArgumentError(`${parameter} has the type ${typeof value}, expected a Buffer or Uint8Array`);
  }
  return Buffer.isBuffer(value) ? value : Buffer.from(value.buffer, value.byteOffset, value.length);
}

/** Returns a copy, because the caller may reuse its buffer before a retry. */
export function copyBytes(parameter: string, value: unknown, maxBytes: number): Buffer {
  const bytes = viewBytes(parameter, value);
  checkSize(parameter, bytes.length, maxBytes);
  return Buffer.from(bytes);
}

/** gRPC's own refusal of a large message cannot be told from a lost response. */
export function checkSize(parameter: string, byteCount: number, maxBytes: number): void {
  if (byteCount > maxBytes) {
    throw createArgumentError(`${parameter} has ${byteCount} bytes, above the limit of ${maxBytes}`);
  }
}
