# A silent leader misdated an export

State: fixed

- **Found by** a model tester, by reading.
- **Symptom.** With a paused leader, the export's timestamp preceded the start of the command. Its rows were right, but an import into another
  cluster with that time as `--exported-at` takes the purges in between for later ones, [and drops their rows](idle-export-timestamp.md).
- **Cause.** `GetTimestamp` lowers its result to a silent leader's last known timestamp.
- **Fix.** The timestamp is at least the command's start, by the lower of its machine's clock and its endpoint's. If the cluster refuses that as
  too far ahead, the export uses the result of `GetTimestamp`.
- **Test.** `TestExportWithASilentLeaderHasACurrentTimestamp`.
- **Cost.** None.
