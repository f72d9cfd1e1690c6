# An empty `endpoint` sends the backups to Amazon S3

State: fixed

**Found by:** a model tester who acted as a user.

**How it showed:** The parser accepted `s3://backups/chat?endpoint=$S3_ENDPOINT` with the variable unset. By reading, the nodes then used Amazon's
host. No node was given that URL.

**Cause:** `ParseURL` validated the endpoint only if it was not empty.

**Fix:** An `endpoint` without a host and an empty `region` are refused. A first version refused them in `Open` too. A cluster that 0.9.0 had attached
with such a URL could then neither back up nor detach, so the attached URL is still accepted as it is. `file://$UNSET/chat` equals a valid URL, and
cannot be refused.

**Test:** `TestParseURL` in `internal/backup/objectstore`.

**Cost:** None.
