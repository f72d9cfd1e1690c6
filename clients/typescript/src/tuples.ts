// Keys in FoundationDB's tuple format, which sort as their elements do.
import { isUtf8 } from "node:buffer";
import { types } from "node:util";

import { describeMismatch, viewBytes } from "./arguments";
import { createArgumentError, type TidemarkError } from "./errors";

const MAX_DEPTH = 64;
/** An integer of n bytes has the type code ZERO + n, or ZERO - n if it is negative. */
const TypeCode = { NULL: 0, BYTES: 1, STRING: 2, NESTED: 5, ZERO: 0x14, FLOAT32: 0x20, FLOAT64: 0x21, FALSE: 0x26, TRUE: 0x27, UUID: 0x30 };
/** Follows a zero byte that is no terminator. */
const ESCAPE = 0xff;
const [MIN_INTEGER, MAX_INTEGER] = [-(2n ** 63n), 2n ** 64n - 1n];

/** An element that is encoded in single precision. */
export class Float32 {
  constructor(readonly value: number) {}
}

/** An element that is encoded in double precision. */
export class Float64 {
  constructor(readonly value: number) {}
}

export class Uuid {
  /** 32 lowercase hexadecimal digits. */
  readonly hex: string;

  constructor(text: string) {
    this.hex = String(text).replaceAll("-", "").toLowerCase();
    if (!/^[0-9a-f]{32}$/.test(this.hex)) {
      throw describeMismatch("text", text, "a UUID of 32 hexadecimal digits");
    }
  }
}

/**
 * Elements of different types sort in this order. A number must be a safe integer, and is the same element as that bigint.
 * Integers are in [-2**63, 2**64), and are decoded as bigint.
 */
export type Element = null | Uint8Array | string | Tuple | number | bigint | Float32 | Float64 | boolean | Uuid;
export type Tuple = readonly Element[];

/** The element that Batch.putStamped replaces by the commit timestamp, an integer. */
export const COMMIT_TIMESTAMP: unique symbol = Symbol("COMMIT_TIMESTAMP");
export type StampedTuple = readonly (Element | typeof COMMIT_TIMESTAMP)[];

/** Encodes elements as a key. */
export function pack(elements: Tuple): Buffer {
  if (!Array.isArray(elements)) {
    throw createArgumentError(`elements has the type ${typeof elements}, expected an array`);
  }
  const output: number[] = [];
  appendElements(output, elements, 0);
  return Buffer.from(output);
}

/** Encodes elements that include COMMIT_TIMESTAMP once, and returns the offset of its placeholder too. */
export function packStamped(elements: StampedTuple): { key: Buffer; offset: number } {
  const index = Array.isArray(elements) ? elements.indexOf(COMMIT_TIMESTAMP) : -1;
  if (index < 0 || index !== elements.lastIndexOf(COMMIT_TIMESTAMP)) {
    throw createArgumentError("elements must include COMMIT_TIMESTAMP exactly once");
  }
  const replaced = elements.with(index, MAX_INTEGER) as Tuple;
  return { key: pack(replaced), offset: pack(replaced.slice(0, index)).length + 1 };
}

/** Decodes a key. */
export function unpack(key: Uint8Array): Element[] {
  return new Decoder(viewBytes("key", key)).readElements(0);
}

function checkDepth(depth: number): void {
  if (depth > MAX_DEPTH) {
    throw createArgumentError(`tuple nesting depth ${depth} exceeds the limit of ${MAX_DEPTH}`);
  }
}

function appendElements(output: number[], elements: Tuple, depth: number): void {
  checkDepth(depth);
  for (const element of elements) {
    if (element === null) {
      output.push(TypeCode.NULL, ...(depth > 0 ? [ESCAPE] : []));
    } else if (typeof element === "boolean") {
      output.push(element ? TypeCode.TRUE : TypeCode.FALSE);
    } else if (typeof element === "number" || typeof element === "bigint") {
      appendInteger(output, element);
    } else if (typeof element === "string") {
      if (!element.isWellFormed()) {
        throw createArgumentError("tuple element has an unpaired surrogate, expected Unicode text");
      }
      appendEscaped(output, TypeCode.STRING, Buffer.from(element));
    } else if (types.isUint8Array(element)) {
      appendEscaped(output, TypeCode.BYTES, element);
    } else if (Array.isArray(element)) {
      output.push(TypeCode.NESTED);
      appendElements(output, element, depth + 1);
      output.push(0);
    } else if (element instanceof Uuid) {
      output.push(TypeCode.UUID, ...Buffer.from(element.hex, "hex"));
    } else if (element instanceof Float32 || element instanceof Float64) {
      appendFloat(output, element.value, element instanceof Float32);
    } else {
      throw createArgumentError(`tuple element has the unsupported type ${typeof element}`);
    }
  }
}

function appendInteger(output: number[], element: number | bigint): void {
  if (typeof element === "number" ? !Number.isSafeInteger(element) : element < MIN_INTEGER || element > MAX_INTEGER) {
    throw describeMismatch("tuple element", element, "a safe integer, a bigint in [-2**63, 2**64), or a Float64");
  }
  const isNegative = element < 0;
  const digits: number[] = [];
  for (let magnitude = BigInt(isNegative ? -element : element); magnitude > 0n; magnitude >>= 8n) {
    digits.push(Number(magnitude & 0xffn) ^ (isNegative ? 0xff : 0));
  }
  output.push(TypeCode.ZERO + (isNegative ? -digits.length : digits.length), ...digits.reverse());
}

function appendEscaped(output: number[], code: number, content: Uint8Array): void {
  output.push(code);
  for (const byte of content) {
    output.push(byte);
    if (byte === 0) {
      output.push(ESCAPE);
    }
  }
  output.push(0);
}

function appendFloat(output: number[], value: number, isSingle: boolean): void {
  if (typeof value !== "number" || (isSingle && Number.isFinite(value) && !Number.isFinite(Math.fround(value)))) {
    throw describeMismatch("tuple element", value, "a number within the range of its precision");
  }
  const bits = Buffer.alloc(isSingle ? 4 : 8);
  bits[isSingle ? "writeFloatBE" : "writeDoubleBE"](value);
  output.push(isSingle ? TypeCode.FLOAT32 : TypeCode.FLOAT64, ...flipBits(bits, bits.readInt8() < 0));
}

/** Converts between IEEE 754 bits and bytes with the same order as the number. */
function flipBits(content: Buffer, isNegative: boolean): Buffer {
  return Buffer.from(content.map((byte, index) => byte ^ (isNegative ? 0xff : index === 0 ? 0x80 : 0)));
}

class Decoder {
  private offset = 0;

  constructor(private readonly key: Buffer) {}

  readElements(depth: number): Element[] {
    checkDepth(depth);
    const elements: Element[] = [];
    while (depth > 0 || this.offset < this.key.length) {
      const code = depth > 0 ? this.readEscapedByte() : this.key[this.offset++];
      if (code === undefined) {
        break;
      }
      elements.push(this.readElement(code, depth));
    }
    return elements;
  }

  private readElement(code: number, depth: number): Element {
    switch (code) {
      case TypeCode.NULL:
        return null;
      case TypeCode.BYTES:
        return this.readEscapedBytes();
      case TypeCode.STRING:
        return this.readText();
      case TypeCode.NESTED:
        return this.readElements(depth + 1);
      case TypeCode.FLOAT32:
        return new Float32(this.readFloatBits(4).readFloatBE());
      case TypeCode.FLOAT64:
        return new Float64(this.readFloatBits(8).readDoubleBE());
      case TypeCode.FALSE:
      case TypeCode.TRUE:
        return code === TypeCode.TRUE;
      case TypeCode.UUID:
        return new Uuid(this.readBytes(16).toString("hex"));
    }
    if (Math.abs(code - TypeCode.ZERO) > 8) {
      throw this.createError(`unsupported type code 0x${code.toString(16).padStart(2, "0")}`);
    }
    return this.readInteger(Math.abs(code - TypeCode.ZERO), code < TypeCode.ZERO);
  }

  private readBytes(length: number): Buffer {
    const content = this.key.subarray(this.offset, this.offset + length);
    if (content.length < length) {
      throw this.createError(`element needs ${length} bytes, but ${content.length} remain`);
    }
    this.offset += length;
    return content;
  }

  /** Returns undefined for a terminator. */
  private readEscapedByte(): number | undefined {
    if (this.offset === this.key.length) {
      throw this.createError("element has no terminator");
    }
    const byte = this.key[this.offset++];
    if (byte === 0) {
      if (this.key[this.offset] !== ESCAPE) {
        return undefined;
      }
      this.offset++;
    }
    return byte;
  }

  private readEscapedBytes(): Buffer {
    const content: number[] = [];
    for (let byte = this.readEscapedByte(); byte !== undefined; byte = this.readEscapedByte()) {
      content.push(byte);
    }
    return Buffer.from(content);
  }

  private readText(): string {
    const content = this.readEscapedBytes();
    if (!isUtf8(content)) {
      throw this.createError("string is not UTF-8");
    }
    return content.toString();
  }

  private readFloatBits(length: number): Buffer {
    const content = this.readBytes(length);
    return flipBits(content, content.readInt8() >= 0);
  }

  private readInteger(length: number, isNegative: boolean): bigint {
    const mask = isNegative ? 0xff : 0;
    const digits = this.readBytes(length);
    const magnitude = digits.reduce((sum, digit) => (sum << 8n) | BigInt(digit ^ mask), 0n);
    if (digits[0] === mask) {
      throw this.createError(`integer of magnitude ${magnitude} is not in its shortest form`);
    }
    if (isNegative && -magnitude < MIN_INTEGER) {
      throw this.createError(`integer -${magnitude} does not fit in 64 bits`);
    }
    return isNegative ? -magnitude : magnitude;
  }

  private createError(reason: string): TidemarkError {
    return createArgumentError(`decode tuple at offset ${this.offset}: ${reason}`);
  }
}
