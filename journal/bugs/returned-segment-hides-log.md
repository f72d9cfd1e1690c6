# A first segment that was put back hid the rest of the log

State: fixed

A model tester of the disk fixes removed the first segment on three nodes. One shard waited, and another took 100 MB of writes. After the segment's return and `recover`,
acknowledged writes of both shards and a purge were lost.

**Cause.** The log had continued in place, and the next segments had retired. The returned segment was therefore followed by a gap, and a start used only what precedes the first gap.

**Fix.** A start replays each run of valid batches of the segments that are set aside. A replica's entries in a later run join those of an earlier one if that has the index and term before them.
Otherwise they replace them only if they continue the checkpoint. This also saves the later entries of such replicas after a corrupt segment. The node still counts as having lost data.

**Test.** `TestReturnedFirstSegmentJoinsALogThatHasAdvanced` failed before. Five processes now lose nothing, with the other two nodes running or stopped.

**Cost.** A start reads the segments after the damage too, and fails on an I/O error in them. No time was measured.
