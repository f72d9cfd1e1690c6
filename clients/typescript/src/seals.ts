import { checkText } from "./arguments";
import type { Connection } from "./connection";
import type * as kv from "./generated/api/tidemarkpb/kv";
import type * as purges from "./generated/api/tidemarkpb/purges";
import { methods } from "./methods";
import { decodeSpan, encodeSpan, type Span } from "./span";
import { createRequestId, type Writer } from "./writer";

/** A span of one seal. */
export interface Seal {
  /** Empty if an earlier release has stored the seal, which only removeAll ends. */
  name: string;
  span: Span;
}

/** Seals, which make every batch that puts one of their keys fail with SEALED. A change applies to its whole span or to none of it. */
export class Seals {
  /** @internal */
  constructor(
    private readonly connection: Connection,
    private readonly writer: Writer,
  ) {}

  /** Returns the seal's name, which is unique by default, and a timestamp at or above every put in span. */
  async create(span: Span, ...names: [] | [name: string]): Promise<{ name: string; timestamp: bigint }> {
    // A name of undefined is refused, because the caller could not remove that seal by its name.
    return this.changeSeal(methods.createSeal, span, names.length === 0 ? {} : { name: checkText("name", names[0]) });
  }

  /** Ends the seal with that name within span. A key that has another seal stays sealed. */
  async remove(span: Span, name: string): Promise<void> {
    await this.changeSeal(methods.removeSeal, span, { name: checkText("name", name) });
  }

  /** Unseals every key of span, whichever calls sealed it. */
  async removeAll(span: Span): Promise<void> {
    await this.changeSeal(methods.removeSeal, span, { removesAll: true });
  }

  /** Returns the parts of the seals that lie in span, by start key and then by name. */
  async list(span: Span): Promise<Seal[]> {
    const { binding } = this.connection;
    const seals: purges.NamedSeal[] = [];
    const lastSpans = new Map<string, kv.Span | undefined>();
    for (let remainingSpan: kv.Span | undefined = encodeSpan(span); remainingSpan;) {
      const page: purges.ListSealsResponse = await this.connection.readMessage(methods.listSeals, { span: remainingSpan }, binding);
      for (const part of page.namedSeals) {
        const lastSpan = lastSpans.get(part.name);
        if (part.span && lastSpan?.end.equals(part.span.start)) {
          [lastSpan.end, lastSpan.unboundedEnd] = [part.span.end, part.span.unboundedEnd];
        } else {
          seals.push(part);
          lastSpans.set(part.name, part.span);
        }
      }
      remainingSpan = page.remainingSpan;
    }
    return seals.map((seal) => ({ name: seal.name, span: decodeSpan(seal.span) }));
  }

  private changeSeal(method: typeof methods.createSeal, span: Span, fields: Partial<purges.SealRequest>): Promise<purges.SealResponse> {
    const encoded = encodeSpan(span);
    return this.writer.applyFencedChange(method, { ...fields, span: encoded, id: createRequestId() }, [encoded]);
  }
}
