# A feed of small rows that resumes 3 s behind waits for stalled catch-ups

State: open

**Found by:** a model tester of the disks and feeds. No release has it: it came with the fix of [stalled-catch-ups-delay-live-feed](stalled-catch-ups-delay-live-feed.md).

**How it showed:** On a node of 512 MiB, 150 or 250 consumers of a backlog of 100 kB rows read nothing. A healthy consumer of 1 kB rows then resumed from a timestamp
that was 3 s old. It lagged by 26 to 28 s, and by 63 s with a backlog of 10 MB. On 0.11.0 it lagged by 3.2 s. No event was lost.

**Cause:** A feed over 2 s behind is a catch-up. The stalled ones left 100 to 200 kB free, so a share was 170 to 330 bytes. A row of 1 kB thus needed a turn, and waited behind
the rows of 100 kB although it fitted.

**Test:** `TestStalledCatchUpsDelayNoLateFeedOfSmallRows` in `internal/simulation`.
