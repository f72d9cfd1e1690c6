import { checkText } from "./arguments";
import type { Connection } from "./connection";
import { hasErrorCode } from "./errors";
import type * as purges from "./generated/api/tidemarkpb/purges";
import { methods } from "./methods";
import { decodeSpan, encodeSpan, type Span } from "./span";
import type { Writer } from "./writer";

/** The message Hold of purges.proto, which documents the fields. */
export interface Hold extends Omit<purges.Hold, "span"> {
  span: Span;
}

function decodeHold(hold: purges.Hold): Hold {
  return { ...hold, span: decodeSpan(hold.span) };
}

/** Legal holds. Deletes still apply to a held span; only their erasure waits. */
export class Holds {
  /** @internal */
  constructor(
    private readonly connection: Connection,
    private readonly writer: Writer,
  ) {}

  /** Keeps span readable from the result's timestamp on. Repeating the call changes nothing. */
  async create(name: string, span: Span): Promise<Hold> {
    return decodeHold(
      await this.writer.applyFencedChange(methods.createHold, { name: checkText("name", name), span: encodeSpan(span) }, []),
    );
  }

  /** Returns the holds whose spans the caller may access, by name. */
  async list(): Promise<Hold[]> {
    return (await this.connection.readMessage(methods.listHolds, {})).holds.map(decodeHold);
  }

  /** Ends a hold, so that the rows that it kept are erased. It returns false if no hold has the name. */
  async release(name: string): Promise<boolean> {
    try {
      await this.writer.applyFencedChange(methods.releaseHold, { name: checkText("name", name) }, []);
      return true;
    } catch (error) {
      if (hasErrorCode(error, "NOT_FOUND")) {
        return false;
      }
      throw error;
    }
  }
}
