# A short manual

**The user pages went from 38,800 to 24,200 words, and the README from 1,530 to 1,200,** by `wc -w`. `TestManualIsShort` keeps the limits.

## Problem

Each fix had appended its exception to a page. A reader could not tell a promise from a rare case or from a threshold of the implementation, and the list of known issues alone had 3,400 words.

## Where the facts went

| Kind of sentence | Its location now |
|---|---|
| A promise, a task or a limit that a user meets | One user page, stated once |
| A rare case of one command | Its `--help`, in `internal/cli/help_details.go`: about 1,350 words |
| A threshold, timer or budget | `placement.md`, `budgets.md`, `clients.md`, `backups.md` and `architecture.md` under `docs/internals`: about 7,000 words |
| An open bug that loses no data, and can be fixed | [The generated list](bugs/OPEN.md): about 2,700 words |
| Two recipes of the chat example | Its README, whose scripts the tests still run |
| What only older data has | `docs/upgrades.md` |
| A copy of `--help`, a `.proto` comment, the Go reference or another page | Deleted |
| A figure of an earlier design | [Past runs](past-performance-runs.md) and [the feed's entry](watch.md) |

Most of the reduction is therefore relocation. Rewriting alone could not reach the limit without dropping facts that still hold, because the pages were already dense.

**What went wrong.** The first rewrite dropped conditions from several sentences, and so strengthened them: it said that rows written during a preview survive, which is false with `--seal`.
A second, model-made comparison with the earlier text restored those that it found. Nobody else has compared the two yet.

## The README's plot

The only plot was of 0.1.0. The new one is of `76f4b7f1` and its parent, which differ only in text, on a 32-core AMD EPYC virtual machine that ran nothing else.
The rates alternated for three rounds with the seeds 3001 to 3003, by [the manual's command](../docs/performance.md#latency-against-load).
No call failed in the measured time, no checker found a violation, and nothing was compacted. The last run had the host's longest wait.

| Offered rows/s | Rows/s per core | Write p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| 45,000 | 18,494 | 7.29 / 17.92 | 3.90 / 8.26 |
| 45,000 | 21,430 | 7.10 / 17.54 | 3.84 / 6.91 |
| 45,000 | 20,794 | 7.33 / 18.05 | 3.90 / 8.38 |
| 90,000 | 20,870 | 8.96 / 19.71 | 4.22 / 9.60 |
| 90,000 | 21,261 | 8.26 / 19.58 | 4.01 / 8.96 |
| 90,000 | 21,156 | 8.38 / 19.45 | 4.06 / 8.77 |
| 180,000 | 17,977 | 11.84 / 31.36 | 5.66 / 19.58 |
| 180,000 | 21,634 | 10.56 / 23.17 | 5.09 / 11.52 |
| 180,000 | 21,527 | 10.88 / 23.68 | 5.18 / 12.22 |
| 270,000 | 22,467 | 15.87 / 54.02 | 8.64 / 43.77 |
| 270,000 | 22,935 | 16.89 / 37.63 | 9.28 / 27.90 |
| 270,000 | 23,060 | 23.81 / 77.82 | 14.46 / 64.25 |
