# The console shows old, missing or wrong information

State: fixed

**Found by:** a model tester of the console, in a browser.

**How it showed:** With shards or the directory down, it showed old seals and holds as current, and after a reload no panel for seals or
overdue purges. It missed seals beyond the first 128 shards, left multi-gets out of the read rate, did not find an ID in upper case or a
tuple as it prints it, blamed the node for a search that needed the directory, showed a late erasure as a punctual one, and called a
restored disk a wait for compaction. It also omitted the warnings of `status`, showed old rates after a pause in viewing, called a partial
sum "all replicas", let right-to-left keys swap a span's bounds, and never said that the list of purges was cut.

**Cause:** The page took a list that it could not read for an unchanged or empty one, and the server read the node's own copy of the holds.
The rest were separate omissions.

**Fix:** A list that cannot be read is shown as such. Holds are confirmed by a quorum of the directory, seals are read page by page, and
each omission was corrected. Right-to-left keys are shown in byte order. A first version read the erasure time from the listed receipts,
which lack it; it is looked up for the erased purges whose deadline has passed.

**Test:** `TestConsoleSaysWhichListsItCannotRead`, `TestConsoleShowsDistantSealsAndFindsPurgesAsItPrintsThem` and
`TestConsoleFindsPurgesAndKeepsOverdueOnesVisible` in Chromium, and two tests in `internal/server/console/state_test.go`.

**Cost:** While the page is open, each refresh adds one confirmed read of the directory and up to 11 lookups; not measured.
