# An export of release 0.1.0 could not be resumed

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** After the upgrade, `export --resume` refused the file, and its hold on every key stayed.
- **Cause.** The header of 0.1.0 has no cluster ID.
- **Fix.** Such a file resumes if the cluster has its hold, at its timestamp.
- **Test.** `TestInterruptedExports`.
- **Cost.** None.
