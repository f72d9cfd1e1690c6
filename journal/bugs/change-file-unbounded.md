# All versions of one key go into one change file

State: open

**Found by:** a model tester of the environment of a node.

**How it showed:** One key was overwritten 200 times with 2 MiB while the bucket refused requests. The catch-up built one file of 400 MiB, and took a
node of 256 MiB to 900 MiB.

**Cause:** `finishKeys` adds every later version of a page's keys before the file's size is checked. By reading, such a file can also exceed what S3
accepts in one request, and is then built again in each round.

**Fix:** None was tried. A full file could end its piece at the timestamp that it has reached, and leave the rest of that key's window to the next.

**Test:** The expected failure `TestChangeFilesOfOneKeyAreAsSmallAsThoseOfManyKeys` in `internal/simulation`.
