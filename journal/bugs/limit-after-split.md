# Just after a split, a purge passed the size limit

State: fixed

**Found by:** a model tester of purges, holds and seals, without any fault.

**How it showed:** Within a second of a split, a node without a replica accepted a purge of 16 MiB against a `--max-size` of 1 MiB.

**Cause:** It asked the parent by its old route, and the parent counted the split-off rows as zero.

**Fix, test and cost:** Those of [the check on a replica that is behind](limit-stale-replica.md).
