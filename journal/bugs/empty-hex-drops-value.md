# An empty `value_hex` replaced a line's value by nothing

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** `import` and `batch` stored an empty value for `{"value":"message 0","value_hex":""}`, and exited with 0. Spreadsheets and
programs with a typed record write such lines.

**Cause:** Any `value_hex` or `key_hex` that was present won, and was never compared with the text field.

**Fix:** An empty field beside the other one counts as absent. Two fields that differ are refused, unless the text is the description that
`-o json` prints for those bytes.

**Test:** `TestLineWithBothFormsOfAValueLosesNeither` in `internal/cli`.

**Cost:** A file whose two fields differ no longer loads.
