# The default `--memory` ignored `memory.high`

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** Under a `memory.high` of 1 GiB, the default was 64 GiB.
- **Cause.** The library reads only `memory.max`.
- **Fix.** The default also honors the lowest `memory.high` of the cgroup and its ancestors. The fix comes from the [unreleased
  work](../../experiments/unreleased-features/README.md).
- **Test.** `TestMemoryHighIsTheLowestOfTheCgroupAndItsAncestors`, on mock files.
- **Cost.** None.
