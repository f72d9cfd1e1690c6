// Posts three messages, purges the channel up to the second, and prints what remains.
import { Tidemark } from "./tidemark";

async function runExample(db: Tidemark): Promise<void> {
  // "0" follows "/", so the span holds exactly the keys that begin with "example/general/".
  const channel = { start: Buffer.from("example/general/"), end: Buffer.from("example/general0") };
  const makeKey = (sequence: number) => Buffer.from(`example/general/${String(sequence).padStart(10, "0")}`);
  for (const [sequence, text] of ["hello", "lunch?", "at noon"].entries()) {
    await db.write({ mutations: [{ key: makeKey(sequence), value: Buffer.from(text) }] });
  }
  const purge = await db.write({ rangeDeletes: [{ start: channel.start, end: makeKey(2) }] });
  console.log(`purge ${purge.purgeId} removed the messages before sequence 2`);
  for await (const row of db.scanRows({ span: channel, reverse: true })) {
    console.log(`${row.key.toString()}: ${row.value.toString()}`);
  }
}

const db = new Tidemark((process.env.TIDEMARK_ENDPOINTS ?? "127.0.0.1:7420").split(","));
void runExample(db).finally(() => db.close());
