# A running node did not notice that its tables were gone

State: fixed

A model tester of storage removed every table of a running node. `verify` and the scrub passed, although the replica would end with the process.

**Cause.** Every read used a cached descriptor, and nothing compared it with the directory.

**Fix.** The scrub and `verify` open each table by its path, and compare its ID and size. They use a second descriptor: evicting the cached one would destroy the last copy on a node without peers, where
`verify` reports the file and the replica keeps running. A removed manifest is written again. A removed log segment is still found only at the next start, which records the loss.

**Tests.** `TestScrubFindsATableThatWasRemovedOrReplaced`, `TestVerifyReportsARemovedTableAndKeepsTheOnlyReplicaRunning` and `TestRunningNodeWritesARemovedManifestAgain`.

**Cost.** One open and one read for each table in a scrub or a `verify`, and one open of the manifest in each sweep (not measured).
