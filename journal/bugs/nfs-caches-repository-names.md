# A repository on a default NFS mount did not show every file to every node

State: fixed

**Found by:** a model-labelled review against nfs(5). Neither the bug nor the fix was run on NFS.

**How it showed:** By reading: a node can miss a new segment of the ledger, and the listing of checkpoints on which a fence depends can be stale.

**Cause:** The store promises that a file is visible to every reader once its call has returned. An NFS client caches failed lookups and listings until the directory's attributes expire, for up to 60 s.

**Fix:** Each call checks the directory's mount, once per device, and refuses NFS without `lookupcache=none` and `acdirmax=0`, which `actimeo=0` and `noac` imply. So a node with such a mount refuses the attachment, and reports an error for an attached repository.

Rejected by reading: forcing a revalidation of each directory with `statx`. The client detects a change by the directory's timestamp, and so can keep a failed lookup after two changes within one tick of the server's clock.
Other network and FUSE file systems are not checked.

**Test:** `TestNFSMountThatCachesNamesIsRefused` in `internal/backup/objectstore`, with a mount table that describes a local directory as NFS.

**Cost:** An existing mount needs new options before the upgrade.
