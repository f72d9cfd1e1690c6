# `debug table` passed corrupt filter blocks

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** A flipped bit in a table's filter section gave exit code 0.
- **Cause.** The command only ran a cursor over the data blocks.
- **Fix.** It also verifies the metadata, as the background scrub does.
- **Test.** `TestDebugTableAndManifest` flips a bit at every offset.
- **Cost.** None.
