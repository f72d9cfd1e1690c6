# The rerun of a named batch was refused after a tie

State: fixed

- **Found by** model testers of deletion and of the request record.
- **Symptom.** A named batch committed, and one of its puts lost a timestamp tie. Its identical rerun was told to choose another name, and its exact
  retry got `REQUEST_EXPIRED`.
- **Cause.** A rerun is compared with the stored versions, and any version at the commit timestamp counted as the batch's own.
- **Fix.** If a value differs, the shard is asked whether that version has the first run's request ID. Preventing ties would not help the versions
  that are already stored.
- **Test.** `TestBatchThatLostATieKeepsItsResult`.
- **Cost.** One more peer request, only when a value differs.
