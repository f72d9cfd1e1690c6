# A file of split keys with spaces was refused

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** `--split-keys-file` refused a line with a trailing space.
- **Cause.** The line was decoded untrimmed.
- **Fix.** It is trimmed. The fix comes from the [unreleased work](../../experiments/unreleased-features/README.md).
- **Test.** `TestSplitKeysFileMayHaveSpacesAroundKeys`.
- **Cost.** None.
