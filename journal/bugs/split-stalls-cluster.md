# A split stops every shard if a busy client has one unanswered write

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** The shard kept about 300,000 results of one client. After its split, puts to all shards stopped for 14 to 33 s.

**Cause:** A split seals every client's record, whatever its size. The leader's loop decoded that whole record for each request, was declared down,
and the retries blocked its successor.

**Fix:** A segment keeps the offset of each result of a large record, and a lookup searches them in place. That also covers stored segments. A decoded
copy was rejected, because each of a split's parts would hold one after a restart; so was activating the client in the lookup, which races with the
writer.

**Test:** `TestLookupAfterASplitDecodesFewResults` in `internal/shard`.

**Cost:** 4 bytes for each result of such a record. A part still decodes the record once, at the client's first write.
