# A repository without its newest change file passed `backup verify`

State: fixed

**Found by:** a model tester of the backups, as a lead.

**How it showed:** The verification succeeded, and the restore chose an earlier time.

**Cause:** Only the last segment's `change_sequence_sum` showed that the end of a stream is missing. A segment with expiries had zero there, and a repository that is older than `--keep` gets one every few seconds.
The files that other streams had got since that segment also offset missing ones.

**Fix:** A segment with expiries has the sum of the streams that it leaves. From cluster version 6, each segment also has the last sequence of every stream that has grown, and the verification names the missing file.

**What no fix can show:** Let the missing files be ones that no segment has counted, which the ledger's writer does within about 20 s. The remaining files are then exactly those of a run in which
these uploads have not finished yet. The verification reads only the repository, and must pass in that run. Recording each file elsewhere would only move this to the newest record.
It fails in any case once a span ends 30 s before the others.

**Test:** `TestLedgerCountsTheChangeFilesWhileOthersExpire` and `TestVerificationFailsWithoutTheCountedFilesAtTheEndOfAStream` in `internal/simulation`.

**Cost:** A segment grows by about 65 bytes for each node that has written a change file since the last count. The field is behind the gate `CountedStreams`.
