# A repository without its newest change file passes `backup verify`

State: partly fixed

**Found by:** a model tester of the backups, as a lead.

**How it showed:** The verification succeeded, and the restore chose an earlier time.

**Cause:** Only the last segment's `change_sequence_sum` shows that the end of a stream is missing. A segment with expiries had zero there, and a repository that is older than `--keep` gets one every few seconds.
The files that other streams have got since that segment also offset missing ones. A file that no segment has counted yet leaves no trace at all.

**Fix:** Such a segment has the sum of the streams that it leaves. The offsetting is open: it needs each stream's last sequence in the summary, which was not attempted.
The third cause has no fix, because the repository is then the valid one of a moment earlier. The verification fails in any case once a span ends 30 s before the others.

**Test:** `TestLedgerCountsTheChangeFilesWhileOthersExpire`, and the expected failure `TestVerificationFailsWithoutTheCountedFilesAtTheEndOfAStream`, in `internal/simulation`.

**Cost:** None.
