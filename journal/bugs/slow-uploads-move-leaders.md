# Slow uploads on all nodes move the leaderships, and a base does not finish

State: fixed

**Found by:** a model tester of the fix of [probe-hides-failed-uploads](probe-hides-failed-uploads.md), which caused it. No release has it.

**How it showed:** 35% of every node's uploads took 3.5 s longer, and none failed. In 200 s the nodes handed over 14 and 17 times. Each move of the directory restarted the first base, which never finished.

**Cause:** A write that had run for 3 s started the probes. One probe above 2 s then restricted the node if any of eight peers was faster, even if the write had finished meanwhile.

**Fix:** A probe restricts its node if it fails or has run for 5 s, which includes the S3 store's first repetition, and a write is still overdue afterwards.
A probe above 2 s counts only while a real write has failed, or has run for 8 s. If that write is a change file, the directory stays.
The same fault now causes no handover in two runs, and `backup create` takes 56 and 121 s.

The first version also waited 5 s after a refused probe. Handovers took 18 s instead of 13 s, and with refused segments and every second probe refused, the ledger lagged over 30 s in 3 of 9 simulated runs.
An idle ledger is about 13 s old when a write begins, and its next writer needs over 4 s, so the 8 s cannot be much longer.

**Test:** `TestOccasionalSlowCallsOfAllNodesMoveNoLeadership` in `internal/simulation`. `TestLeaderHandsOverIfItsFilesAreRefusedAndItsProbesAreSlow` shows that slow probes do not hide failed files.

**Cost:** A node whose uploads all hang hands over one probe later, which is 3 s by calculation. A node cannot tell a long delay from a hang in time, so longer delays still cause some handovers:
with 6 s instead of 3.5 s there was one in 200 s, and `backup create` took 164 s.
