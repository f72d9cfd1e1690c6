# A running export recreated its released hold

State: fixed

- **Found by** a model tester, by reading.
- **Symptom.** An operator released an export's hold so that a purge could be erased. The export's next renewal created it again.
- **Cause.** A renewal was a creation with a new fence, so it counted as the later change.
- **Fix.** A renewal has `is_renewal`, and fails if the hold is gone. The export then says so, stops renewing, and continues while its timestamp is
  readable. Listing the holds before each renewal would leave a window.
- **Test.** `TestExportDoesNotRecreateAReleasedHold`.
- **Cost.** One new API field. An export that is paused for longer than `--hold` loses its hold too, and fails if it then outlasts the history.
