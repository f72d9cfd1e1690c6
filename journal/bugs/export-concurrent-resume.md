# A failed resume corrupted a running export

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** `export --resume` failed during an outage, but had truncated the file of a stalled export. That one finished with a hole in its file,
  and exited with 0.
- **Cause.** Nothing locked the file, and the truncation preceded the last step that could fail. A footer without a line ending was cut off too.
- **Fix.** Both modes take `flock`. The file is truncated once the hold exists, and a last line that is a footer completes it.
- **Test.** `TestInterruptedExports`.
- **Cost.** None.
