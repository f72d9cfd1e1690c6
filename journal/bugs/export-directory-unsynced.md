# A power loss could remove a finished export

State: fixed

- **Found by** a model tester, by reading.
- **Symptom.** `export` released its hold and exited with 0 while the file's name was not durable. A trace of its system calls shows that; no power
  loss was tried.
- **Cause.** It synced the file, but not the directory that names it.
- **Fix.** It syncs both before it releases the hold, also with `--resume`.
- **Test.** `TestExportSyncsTheDirectoryOfItsFile`.
- **Cost.** One more sync. An export into a directory that its user cannot read fails at its end.
