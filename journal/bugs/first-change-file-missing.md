# The loss of a stream's first change file goes unnoticed

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** Without file 1 of 11, `backup verify` passed, and the default restore had 1 of 61 rows.

**Cause:** A gap counted only after a known file, since the first ones might have expired. The default time ignored change files beyond a gap.

**Fix:** From cluster version 4 on, the ledger records the cutoff of its expiry, and a younger stream must start at 1. For an older ledger, the cutoff
is inferred from the schedule and the expiries. The default time is refused if change files end over 30 s after it, which also covers a stream that is
missing whole. A refusal with `--at` names the missing file.

**Test:** `TestMissingChangeFileIsDamageUntilItReappears` and `TestDefaultTimestampIsRefusedIfChangeFilesFollowAGap` in `internal/backup/repository`.

**Cost:** The field `Summary.file_cutoff`. Between a gap and its new base, a restore needs `--at` or `--allow-stale`.
