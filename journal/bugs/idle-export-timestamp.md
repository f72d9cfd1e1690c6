# An export of an idle span was misdated

State: fixed

- **Found by** a model tester of sibling bugs.
- **Symptom.** The export's timestamp preceded a purge in the target that had run before it, so the import dropped every row as purged.
- **Cause.** A latest read returns its shard's highest timestamp, which is old on an idle shard.
- **Fix.** `export` takes its timestamp from `GetTimestamp`, within `--timeout`. [Another cluster's timestamp](import-headerless-dropped.md) also
  decides nothing.
- **Test.** `TestImportNeitherRestoresNorDropsRowsSilently`.
- **Cost.** One poll of the span's shards per export.
