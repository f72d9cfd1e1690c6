# An import kept the buffers of every file

State: fixed

**Found by:** a model tester of the clients and the import.

**How it showed:** 128 files with one value of 3 MiB each took 2,446 MiB, against the manual's 400.

**Cause:** Each file's first line is read before any load, and its reader, with buffers for its longest line, lasted until the command ended.

**Fix:** A regular file after the first eight is read again at its turn, and a finished reader is dropped. A waiting pipe still keeps its first line, which
cannot be read twice.

**Test:** `TestOnlyTheActiveFilesKeepTheirBuffers` in `internal/cli/importer`. The reproduction took 280 MiB.

**Cost:** The first line of those files is decoded twice.
