# A renewal without a duration shortened an import job

State: fixed

**Found by:** a model tester of the clients and the console.

**How it showed:** `import-job renew`, which is said to extend a job, made the manual's job of seven days end after 24 hours. A repeated `create` did the same.

**Cause:** The default duration replaced the job's expiration.

**Fix:** A request without a duration keeps a later expiration. An explicit one still counts from now, as the API documents.

**Test:** `TestImportOfFilesOlderThanTheHistory` in `internal/cli`.

**Cost:** A program that shortened a job by omitting the duration must pass 24 hours.
