# A hold that is created as a restore starts makes it omit the backup's holds

State: fixed

**Found by:** a model tester who looked for siblings of known bugs.

**How it showed:** `hold create` ran 50 to 100 ms after the start of `backup restore`, on another node. Both succeeded, and the backup's holds and held rows were missing.

**Cause:** The restore took any legal hold for the work of its own earlier attempt. It checked for holds only before it stored its setting, and the other node checked only its own copy of that setting.

**Fix:** Each side now writes and then reads. A pending legal hold becomes active only after its node has read the directory and found no restore. A restore reads the holds after it has
closed the shards, waits for the pending ones, and is cancelled by an active one, before it takes anything over. Keeping both by name was rejected: the names may be equal,
and the new hold would claim history that the bases lack.

**Test:** `TestHoldThatRacesWithARestoreLosesNoHoldOfTheBackup` in `internal/simulation`.

**Cost:** One more call of the directory for each legal hold; not measured.
