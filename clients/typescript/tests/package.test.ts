import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { test } from "node:test";

import { packageDirectory, repositoryDirectory, startCluster, temporaryDirectory } from "./cluster";

function runProgram(program: string, ...words: string[]): string {
  return execFileSync(program, words, { cwd: temporaryDirectory, encoding: "utf8", timeout: 600_000 });
}

test("the manual's example compiles and runs with the installed archive", () => {
  const [{ filename }] = JSON.parse(runProgram("npm", "pack", "--json", "--ignore-scripts", packageDirectory));
  // The lock file pins the dependencies to the versions in npm's cache.
  const { packages } = JSON.parse(readFileSync(path.join(packageDirectory, "package-lock.json"), "utf8"));
  writeFileSync(
    path.join(temporaryDirectory, "package-lock.json"),
    JSON.stringify({ lockfileVersion: 3, packages: { ...packages, "": {} } }),
  );
  writeFileSync(path.join(temporaryDirectory, "package.json"), JSON.stringify({ type: "module" }));
  runProgram("npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund", `./${filename}`);

  const [, example = ""] = /```ts\n(.*?)```/s.exec(readFileSync(path.join(repositoryDirectory, "docs/typescript.md"), "utf8")) ?? [];
  const source = example.replace('["127.0.0.1:7420"]', `["${startCluster()}"], { cutoffTimeoutMs: 20_000 }`);
  assert.notEqual(source, example);
  writeFileSync(path.join(temporaryDirectory, "example.ts"), source);
  runProgram(path.join(packageDirectory, "node_modules/.bin/tsc"), "--strict", "--module", "node16", "--target", "es2022", "example.ts");
  assert.equal(runProgram(process.execPath, "example.js"), "hello\nPURGE_STATE_COMMITTED\n");
  assert.equal(runProgram(process.execPath, "--print", 'typeof require("@wilvane/tidemark").Client'), "function\n");
});
