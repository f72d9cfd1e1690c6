# A member of a successor started with its predecessor's manifest

State: fixed

Found by reading. Copying an old backup over a recovered data directory replaces the manifest, but leaves the recovery's state and the markers of the volumes.
The node then started with checkpoints that could hold given-up entries.

**Cause.** A recovered node's files keep their owner, and only a separate file named the successor.

**Fix.** The manifest names the successor too. A marker records that it does, so a member of an earlier release, whose manifest names none, still starts once.

**Test.** `TestManifestOfThePredecessorIsRefused`.
