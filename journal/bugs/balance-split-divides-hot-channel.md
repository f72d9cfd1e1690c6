# A split for balance divided a hot channel, so all of its pages crossed shards

State: fixed

**Found by:** a model developer, in a count of the peers' packets on the shape `hot-channel`.

**How it showed:** Its reads had a p99 of 24 to 36 ms, instead of about 10. Each page needed a poll of several shards, and one poll in several suspended their commits.

**Cause:** Such a split is skipped if it divides many sampled requests. During the preload those were only writes, which append, so a key among the channel's older rows divided none. A backfill does the same.

**Fix:** A key also counts as dividing a write whose keys share a prefix of it.

**Test:** `TestKeyAmongAChannelsOlderRowsDividesItsKeyGroup`.

**Gain:** 12, 17 and 23% more rows per core on `fleet-rate --nodes 9 --shapes hot-channel`, in three runs of simultaneous clusters on a busy machine. That build also applied the rule to scans.

**Cost:** A shard whose writes span a whole tenant splits within that tenant only at `--split-size`.

**What is left:** A channel that outgrows `--split-size`, or that is filled by writes of one row, is still divided. If only one of its shards changes, a read could check the others
after that shard's answer, and never suspend. That needs a model, and was not built.
