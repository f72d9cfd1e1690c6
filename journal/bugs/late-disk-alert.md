# On a small disk, puts are refused before the disk alert fires

State: fixed

**Found by:** a model review of the manual.

**How it showed:** By reading: the alert fired below 15% free, but the reserve can be a quarter of a disk under about 13 GiB.

**Cause:** The rule ignored the part of the reserve that follows the write buffers.

**Fix:** The alert also fires below both 30% and 3 GiB, which is above every such reserve.

**Test:** "a small disk nears its reserve" in `packaging/alerts_test.yaml`.

**Cost:** None.
