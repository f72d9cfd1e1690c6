# A local cluster that had used `--recovery-timeout` could not start

State: fixed

**Found by:** a model tester of the upgrade.

**How it showed:** After the upgrade from `128b67c`, every `local start` failed with "unknown flag".

**Cause:** The [removal of that flag](known-recover-old-disk.md) missed the settings that a local cluster remembers.

**Fix:** Opening the cluster drops the setting.

**Test:** `TestLocalClusterStartsWithASettingOfAnEarlierRelease` in `internal/cli`.

**Cost:** None.
