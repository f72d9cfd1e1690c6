// Posts three messages, purges the channel up to the second, and prints what remains.
import { Tidemark } from "./tidemark";

async function runExample(db: Tidemark): Promise<void> {
  // "0" follows "/", so the span holds exactly the keys that begin with "example/general/".
  const channel = { start: Buffer.from("example/general/"), end: Buffer.from("example/general0") };
  const timestamps: string[] = [];
  for (const [sequence, text] of ["hello", "lunch?", "at noon"].entries()) {
    const key = Buffer.from(`example/general/${String(sequence).padStart(10, "0")}`);
    timestamps.push((await db.write({ mutations: [{ key, value: Buffer.from(text) }] })).commitTimestamp);
  }
  const purge = await db.write({ rangeDeletes: [channel], cutoff: timestamps[1] });
  console.log(`purge ${purge.purgeId} removed the messages up to ${purge.cutoff}`);
  for await (const row of db.scanRows({ span: channel, reverse: true })) {
    console.log(`${row.key.toString()}: ${row.value.toString()}`);
  }
}

const db = new Tidemark((process.env.TIDEMARK_ENDPOINTS ?? "127.0.0.1:7420").split(","));
void runExample(db).finally(() => db.close());
