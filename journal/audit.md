# An auditor that shares nothing with the system

## Problem

The simulation, the chaos scenarios and the workload all use one checker, and two of them use the Go client. A
mistake in either, or a case that their authors did not think of, is invisible to all of them. The audit had two
parts, both by a model that wrote none of the engine: reading the code, and a separate recorder and model.

## What reading found

The auditor's runs found no violation, among them one with 168,701 writes in 8 minutes of faults, and one of a build
with the race detector. All three bugs came from reading, and each lay between two components.

| Bug | Why no test saw it | Fix |
|---|---|---|
| One old disk lost an acknowledged write. A data directory is copied to another machine and runs there. The copy left behind matches the first machine's witness, so it started as intact and completed a majority. | The simulation has one witness per node. The case was known, and had only a note in the format's page. | Probes carry the log's lineage and its predecessor. A peer that has seen another successor says so. |
| Import restored purged rows. A receipt is published after the acknowledgement, and a failure of the home shard's leader delays it by an election. | The tests waited for the receipt before each import. | The first listing waits until no shard holds an earlier unpublished receipt. |
| The Go client reported the rerun of an expired named batch as not applied, although the first run may have been. | Only the server's error code was tested. | `REQUEST_EXPIRED` matches `ErrOutcomeUnknown`. |

Reading missed a fourth, which was found and fixed meanwhile: a recovery vote request that arrived after its
election let a rolled-back replica skip its rejoin.

### Options for the witness

| Option | Result |
|---|---|
| Remove the witness at a clean shutdown | Misses a move after a crash, and makes a clean restart of three nodes need all five. |
| Expire the witness by age | Depends on a clock, and proves nothing within the period. |
| Peers reject a predecessor that is not the last lineage they saw | Wrong when a node restarts twice unseen: an intact replica would need an operator. |
| **Peers reject a second successor of one lineage** | Chosen. It has no false positives, and needs no format change. |
| The same, stored durably with the rejoin marker | Would close the case in which every reachable peer has restarted since the move. Not built: it changes the replicated state. |

## What the auditor missed at first

A build whose leaders did not confirm latest reads passed twice: with pauses, and with reads left in the paused
leaders' sockets. The likely reason is that a resumed leader finds the new term in its peers' sockets before gRPC
has decoded a request. With a proxy that holds the peer traffic, the same build gave 10 stale reads in 9,505.

One run joined another test's cluster, because a node of that cluster held a port of the `--join` list. The auditor
now has a loopback address of its own, and binds each port before it starts a node.

## Changed fault tests

| Change | Verdict |
|---|---|
| `cross_shard.txt`: a read on the home shard at 12 returns rows while the write is undecided | As strict. The commit is a later entry of the same log. The script still refuses the participant's keys, and repeats the read at 12 after the commit with the same row. |
| `erasure`: a GC hold covers the final comparison of the load, and the held read uses the current time | Every assertion and limit is kept, and the hold is released before the next step. The steps with a hold, a stopped node and a destroyed disk now run without load, which is less coverage; the auditor searches files under load and faults. |
| Scripted scenarios: 10 seeds became 8, and two timeouts grew | Weaker, and not needed. Restored. |
| `TestLogOutlastsASlowSnapshot` slows the receiver instead of the sender | As strict: it fails without the fix that it guards. |
| The simulation does not search the log for values that a late retry may have logged | Weaker than the promise. It is a known limit in `docs/audit.md`. |
| `overlap` takes 2,000 samples instead of 5,000 | The limit is unchanged. |
| The short forms of `promotion` and the disk scenarios only report their backlog, and keep 4 calls in flight; `status` is polled for its explanation | The full forms are as strict. The short forms, which `go test` runs, are weaker: `promotion` can pass without a backlog. |
