# One start with an unmounted volume erased the log

State: fixed

A model tester of the public interfaces started a node once while `tables/` was an empty mount point. The node deleted its intact log, and five acknowledged puts were gone
when the volume returned.

**Cause.** An empty directory opened as a new manifest, and the log then dropped every replica that the manifest lacked. A directory without an owner file became the node's own.

**Fix.** An initialized node does not start if a directory has neither its owner file nor any of its data, and names the remedy. Release 0.1.0 wrote no owner file, so data counts
too. An operator replaces a volume by creating that file. A missing manifest is then corruption, even without tables, so a node without peers keeps its log. The check
moved from the server into the store, where the simulation reaches it.

**Tests.** `TestNodeWithAnUnmountedVolumeChangesNothing` and `TestNodeWithoutPeersKeepsItsLogWithoutAManifest`. Without the fix, the simulation's fault `unmounted-volume` fails
from the first seed on.

**Cost.** Replacing a volume takes one more step.
