# All versions of one key go into one change file

State: fixed

**Found by:** a model tester of the environment of a node.

**How it showed:** One key was overwritten 200 times with 2 MiB while the bucket refused requests. The catch-up built one file of 400 MiB, and took a
node of 256 MiB to 900 MiB.

**Cause:** `finishKeys` added every later version of a page's keys before the file's size was checked. By reading, such a file could also exceed what S3
accepts in one request, and was then built again in each round.

**Fix:** `finishKeys` stops once the file is full. The piece then ends before those keys or, if they are its first, at the timestamp through which they are
complete. The next file continues them. The same catch-up now writes files of 32 MiB, and peaks at 254 MiB, as one of 200 keys does.
That size is fixed, and no share of `--memory`.

**Test:** `TestChangeFilesOfOneKeyAreAsSmallAsThoseOfManyKeys` and `TestLiveChangeFilesOfOneKeyAreExact` in `internal/simulation`.

**Cost:** A piece that ends so is read from the replica twice, because all its keys need one end timestamp. The key gets a run of its own in the catalog.
No format changes.
