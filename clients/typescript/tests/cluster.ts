// Clusters of real node processes, built from this repository.
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import path from "node:path";
import { after } from "node:test";

import { Batch, Client, type ClientOptions, type ScanOptions, Span, type WriteResult } from "../src";

export const packageDirectory = path.join(__dirname, "../..");
export const repositoryDirectory = path.join(packageDirectory, "../..");
/** On a tmpfs, so that a busy disk delays no attempt. */
export const temporaryDirectory = mkdtempSync("/dev/shm/tidemark-typescript-");
const binary = path.join(packageDirectory, "dist/tidemark");
execFileSync("go", ["build", "-o", binary, "./cmd/tidemark"], { cwd: repositoryDirectory });

/** They run in reverse order after the tests of a file. */
export const cleanups: (() => unknown)[] = [() => rmSync(temporaryDirectory, { recursive: true })];
after(() => {
  for (const cleanup of cleanups.toReversed()) {
    cleanup();
  }
});

export function runCommand(...words: string[]): string {
  return execFileSync(binary, words, { encoding: "utf8", stdio: "pipe" });
}

/** Returns the address of a new cluster of one node. The conformance suite has the tests that need several. */
export function startCluster(...flags: string[]): string {
  const directory = mkdtempSync(path.join(temporaryDirectory, "cluster-"));
  const settings = ["--nodes=1", "--base-port=0", "--memory=1GiB", "--split-keys=k/3,k/6", "--output=json"];
  const { nodes } = JSON.parse(runCommand("local", "start", "--dir", directory, ...settings, ...flags));
  cleanups.push(() => runCommand("local", "stop", "--dir", directory));
  return nodes[0].address;
}

/** The default of cutoffTimeoutMs would make every purge a timed test. */
export async function connectClient(endpoints: string[], options: ClientOptions = {}): Promise<Client> {
  const client = await Client.connect(endpoints, { cutoffTimeoutMs: 20_000, ...options });
  cleanups.push(() => client.close());
  return client;
}

export async function collectElements<Element>(elements: AsyncIterable<Element>): Promise<Element[]> {
  const collected: Element[] = [];
  for await (const element of elements) {
    collected.push(element);
  }
  return collected;
}

/** Ten keys on three shards. */
export const keys = Array.from({ length: 10 }, (_, index) => `k/${index}`);
export const span = Span.fromPrefix(Buffer.from("k/"));
export const [key, value] = [Buffer.from("k/1"), Buffer.from("value")];

export function putKeys(client: Client): Promise<WriteResult> {
  return client.write(keys.reduce((batch, text) => batch.put(Buffer.from(text), value), new Batch()));
}

export async function listKeys(client: Client, options: ScanOptions = {}): Promise<string[]> {
  return (await collectElements(client.scan(span, options))).map((row) => row.key.toString());
}
