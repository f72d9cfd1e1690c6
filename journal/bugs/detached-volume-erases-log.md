# A volume that was detached from a running node cost it its log

State: fixed

A model tester of the disk fixes unmounted `tables/` lazily. The node wrote its "removed" manifest onto the bare mount point. The next start took that for the
volume, found every table missing and removed the log's groups. Without a restart, `verify` found the tables missing, with the same result.

**Cause.** The owner file was checked only at the start. Afterwards, "no such file" counted as proof.

**Fix.** The tables and the log use a file system that checks the owner file around each creation, after each directory sync, and whenever a file is not found.
The first attempt also refused a start with only one owner file. The simulation, which removes single files, showed that this stops nodes whose data is whole,
and it is needless once nothing is written to a mount point.

Two leads of the same tester were confirmed by tests. A replaced log restarted its sequence at 1, so the witness missed a return of the old volume; it continues the
witness's sequence. With data of 0.1.0, the owner file of a replaced volume made the node refuse the other volume; only an owner file beside data has that effect.

**Tests.** `TestDetachedVolumeIsNeitherWrittenNorTakenForCorruption`, `TestWitnessRevealsTheReturnOfAReplacedLog`, `TestReplacedVolumeBesideOneOfTheFirstReleaseRequiresNoOwner`.

**Cost.** Two opens per created file and one per directory sync. Not measured.
