# A feed of small rows that resumes 3 s behind waits for stalled catch-ups

State: partly fixed

- Group: Slow operations
- Trigger: Stalled consumers of a backlog of large rows fill a node's feed memory, and another feed is over 2 s behind
- Effect: That feed catches up slowly, one row for each poll; a row above its share of the budget waits 30 s or more
- Workaround: Disconnect the stalled consumers, or use another node

**Found by:** a model tester of the disks and feeds. No release has it: it came with the fix of [stalled-catch-ups-delay-live-feed](stalled-catch-ups-delay-live-feed.md).

**How it showed:** On a node of 512 MiB, 150 or 250 consumers of a backlog of 100 kB rows read nothing. A healthy consumer of 1 kB rows then resumed from a timestamp
that was 3 s old. It lagged by 26 to 28 s, and by 63 s with a backlog of 10 MB. On 0.11.0 it lagged by 3.2 s. No event was lost.

**Cause:** A feed over 2 s behind is a catch-up. The stalled ones left 100 to 200 kB free, so a share was 170 to 330 bytes. A row of 1 kB thus needed a turn, and waited behind
the rows of 100 kB although it fitted.

**Fix:** `isSmallCatchUp` in `internal/feed/memory.go`. A catch-up within the share that it would have if all memory were free needs no turn, only enough free memory.
Such feeds together hold at most a quarter of the catch-ups' limit, so they cannot starve a large row. They are not evicted either: a healthy one would otherwise be
the newest candidate, and keep the stalled ones from their timeout of 30 s.

These are single runs on a loaded machine. The lags include the 3 s:

| Stalled consumers | Backlog of the healthy feed | Before | After |
|---|---|---|---|
| 150 | 10 rows | 28 s | 3.1 s |
| 250 | 10 rows | 26 s | 3.1 s |
| 250 | 10 MB | 63 s | 24 s |

**Still open:** Pages follow the share of the free memory, so the healthy feed reads one row for each poll, about 500 rows a second in the last run. A span with
a higher write rate would not catch up until memory is freed. A row above the larger share, 11 kB with 250 feeds on this node, still waits for its turn.

**Rejected**, without building it: pages of the larger share. Stalled feeds of small rows would take the remaining memory with them, and no row would fit.

**Test:** `late_feed_test.go` in `internal/simulation`. `TestLateFeedBesideStalledCatchUpsReadsSeveralRowsPerPoll` is an expected failure.

**Cost:** Stalled catch-ups within the larger share keep their memory until they disconnect, at most 3/16 of the budget in total.
