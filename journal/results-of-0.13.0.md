# Results of release 0.13.0

These checks are model-labelled. Each ran once, on one machine with 32 cores that other tests shared.

| Check | Commit | Result |
|---|---|---|
| A record of requests on real processes, with 231 faults of 27 kinds, against a model of its own | `b066d84c`, before the last fix | No violation in 327,243 writes and 220,920 reads, with 2,287 ties at a cutoff. It checks 105 of 177 listed promises of the core, some in part. |
| The same with TLS, revocations, limits and the expiry of receipts, with 575 faults | `b57a96ac` | [One bug](bugs/slow-clock-passes-policy-limit.md) |
| A rolling upgrade from the real 0.9.0, with backups and 22 restores | `267ca583` | No mismatch in 16,610 writes and 301 purges |
| The [audit](../docs/internals/audit.md) | `2482e957` | No violation in 159,097 writes and 274,435 reads |
| [The reproductions of earlier bugs](regression-suites-of-0.13.0.md) | `df0da41c` | No regression. One fix was incomplete. |
| 2,000 seeds of `TestBackupSeeds` | `c2ba5f26` | Passed |
| 200,000 seeds of `TestSeeds`, from 81,000,000 | `c2ba5f26` | Four failed, and each also fails in 0.12.0 |
| The README's `demo`, in a fresh clone | `85a52ff3` | Passed |

The record takes the timestamps of loads, the purges of policies and unknown outcomes from feeds, receipts and a final scan, so an error that is consistent in all of them would pass.
It searches the files for purged values, but not for keys.

The full-size chaos scenarios did not run. The audit has no promises beyond those of 0.5.0, and CI does not run it, because its limits on time need an idle machine.

## The failed seeds

| Seed | Failure | State |
|---|---|---|
| 81050146 | [An erasure never ends](bugs/repeated-split-keeps-removed-replica.md) | Fixed |
| 81087902 | [An erasure is late](bugs/abandoned-merge-delays-erasure.md) | Open |
| 81163291 | A cutoff covers a write that was sent 10 ms after the cutoff was due, while nodes were frozen with their clocks | By its recorded deadline, the simulation sent that purge without a cutoff, which the server refuses from every client (`RequireCutoff`). The simulation is unchanged, so the seed still fails. |
| 81191907 | [A replica loses its vote](bugs/discarded-tables-lose-vote.md) | Open |

## What the fixes caused

Testers found 15 bugs that these fixes had caused. Thirteen are fixed, three of them by [undoing a fix](bugs/tenant-undo-releases-marked-rows.md). Two remain, because the earlier bugs were worse:
[a later erasure after a node's absence](bugs/absent-node-delays-erasure.md), and [a slow take-over that never ends](bugs/slow-take-over-never-fences.md).
