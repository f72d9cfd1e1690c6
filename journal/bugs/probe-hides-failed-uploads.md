# A node whose change files all fail keeps its leaderships, because its small probe succeeds

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** One node's uploads above 1,400 bytes got no response. It kept leading for 100 s, and the restore had none of its shard's 190 rows.

**Cause:** Only a failed probe restricted a node. The probe had a few bytes, and lay at the repository's root. Any successful write also hid the failures of the others.

**Fix:** The probe has 64 KiB, and lies in `changes/`. No probe resembles every file, so the node also follows its segments, live change files and catch-up files, each kind by itself (`write_attempts.go`).
One that fails, or is unwritten after 3 s, starts the probes. If it fails again, or stays unfinished for 10 s, while those succeed, the node counts as unable to write: until such a write succeeds, or for a minute.
Counting the first failure would restrict healthy nodes at the end of an outage. Waiting 10 s after an error too let the ledger lag over 30 s.
The first version also moved the directory for failed change files. With a fault of all nodes, each move restarted a slow base, which never finished. Its leader now hands over only its shards then.
The same fault now loses 4 to 5 s.

**Test:** `TestLeaderHandsOverIfOnlySomeOfItsFilesAreRefused` and `TestDirectoryLeaderWhoseChangeFilesAreRefusedHandsOverOnlyItsShards` in `internal/simulation`.

**Cost:** A file that takes over 13 s makes its node hand over. If a fault that the probes miss affects all nodes, leaderships move from node to node while it lasts, and can gather on one.
A probe uploads 64 KiB, at most about once a second per node, and only while a write is overdue or a node is restricted.
