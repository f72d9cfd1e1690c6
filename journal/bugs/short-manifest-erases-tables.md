# One start with a short or old manifest erased the intact tables

State: fixed

A model tester of the storage fixes started a one-node cluster whose `MANIFEST` was cut to half, or was an older copy. The node refused to start and said that it
kept its files, but its newest tables were gone, so the intact manifest did not bring the rows back. Without its newest log segment, the same node started and retired eight segments.

**Cause.** A short manifest reads as one with a torn last frame. `lsm.Open` removed every table that it did not name, before the store had compared it with the log.
The store asked for a peer only after corruption of the log, not when the witness or an empty directory proved the loss.

**Fix.** The store removes unreferenced tables only after that comparison has passed. Every proven loss of the log needs a peer or `accept-data-loss`.

A node with peers still removes these tables and copies its replicas. Keeping them until then, as for a corrupt manifest, was not tried; it matters only if
[every holder is damaged at once](absent-file-erases-log.md). After a reboot no witness exists, and a missing last segment is not detected.

**Tests.** `TestRefusedStartWithAStaleManifestRemovesNoTable`, and the case `last segment` of `TestSoleVoterLosesNothingIfAFileIsAbsentForOneStart`.

**Cost.** A node without peers needs `accept-data-loss` to start with a replaced log volume, or from a copy of its data directory that is behind its witness. Speed was not measured.
