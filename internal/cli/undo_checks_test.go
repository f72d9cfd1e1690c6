package cli

import (
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func (runner commandRunner) listPurgeRecords(prefix string) []purgeRecord {
	return runJSON[struct{ Purges []purgeRecord }](runner, "purge", "list", "--prefix", prefix).Purges
}

// startPolicy returns the first purge of a new policy, once that has removed the rows of prefix.
func (runner commandRunner) startPolicy(prefix string) purgeRecord {
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", prefix, "--keep", "1s", "--yes")
	runner.waitUntil(func() bool {
		return len(runner.listPurgeRecords(prefix)) > 0 && len(runner.readRows("scan", "--prefix", prefix)) == 0
	})
	return runner.listPurgeRecords(prefix)[0]
}

// requireNoUndo runs a command, which must leave the rows, marks, policies and holds of prefix as they are.
func (runner commandRunner) requireNoUndo(prefix string, expectedCode int, arguments ...string) commandResult {
	runner.t.Helper()
	describeState := func() []any {
		undone := slices.DeleteFunc(runner.listPurgeRecords(prefix), func(purge purgeRecord) bool { return purge.State != "undone" })
		return []any{
			runner.readRows("scan", "--prefix", prefix), len(undone), listPolicyRecords(runner, "--prefix", prefix),
			regexp.MustCompile(`undo-\w+`).FindAllString(runner.requireExit(exitSuccess, "hold", "list").stdout, -1),
		}
	}
	expected := describeState()
	result := runner.runWithInput("", arguments...)
	require.Equal(runner.t, expected, describeState(), "%q: %s", arguments, result.stderr)
	require.Equal(runner.t, expectedCode, result.exitCode, "%q: %s", arguments, result.stderr)
	return result
}

func startSingleNode(t *testing.T, options local.Options) (commandRunner, *local.Cluster) {
	options.NodeCount = 1
	cluster := localtest.StartCluster(t, options)
	return newCommandRunner(t, cluster), cluster
}

func TestRefusedUndoChangesNothing(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	runner, cluster := startSingleNode(t, local.Options{})
	exports := map[string]string{}
	for _, prefix := range []string{"sealed/", "sealed-policy/", "policy/", "old/", "other/"} {
		exports[prefix] = runner.exportRows(prefix, 2)
	}
	fullExport := writeTestFile(t, runner.requireExit(exitSuccess, "export", "--all").stdout)
	foreignExport := writeTestFile(t, regexp.MustCompile(`"cluster_id":"\d+",`).ReplaceAllString(readTestFile(t, exports["old/"]), ""))
	runner.requireExit(exitSuccess, "backup", "create", url)
	runner.runPurgeAndWait("--prefix", "sealed/", "--seal", "--name", "sealed")
	runner.runPurgeAndWait("--prefix", "other/", "--name", "other")
	runner.requireExit(exitSuccess, "delete", "old/00000")
	old := runner.runPurgeAndWait("--prefix", "old/", "--name", "old")
	running, sealed := runner.startPolicy("policy/"), runner.startPolicy("sealed-policy/")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "sealed-policy/")
	restoreLive := func(prefix, reference string, flags ...string) []string {
		return append([]string{"backup", "restore", url, "--live", "--prefix", prefix, "--undo", reference, "--yes"}, flags...)
	}
	type refusal struct {
		name, prefix string
		exitCode     int
		arguments    []string
	}
	requireRefusals := func(refusals ...refusal) {
		for _, test := range refusals {
			t.Run(test.name, func(t *testing.T) {
				newCommandRunner(t, cluster).requireNoUndo(test.prefix, test.exitCode, test.arguments...)
			})
		}
	}
	requireRefusals(
		refusal{"import under a seal", "sealed/", exitSealed, []string{"import", fullExport, "--undo", "sealed"}},
		refusal{"live restore under a seal", "sealed/", exitSealed, restoreLive("sealed/", "sealed")},
		refusal{"live restore of two purges, one under a seal", "sealed/", exitSealed,
			[]string{"backup", "restore", url, "--live", "--start", "other/", "--end", "sealed0", "--undo", "other", "--undo", "sealed", "--yes"}},
		refusal{"policy under a seal", "sealed-policy/", exitSealed, []string{"purge", "undo", sealed.PolicyID, "--yes"}},
		refusal{"import of a policy under a seal", "sealed-policy/", exitSealed, []string{"import", fullExport, "--undo", sealed.PolicyID}},
		refusal{"live restore of a policy under a seal", "sealed-policy/", exitSealed, restoreLive("sealed-policy/", sealed.PolicyID)},
		refusal{"undo under a running policy", "policy/", exitInvalidInput, []string{"purge", "undo", running.PurgeID, "--yes"}},
		refusal{"import under a running policy", "policy/", exitInvalidInput, []string{"import", exports["policy/"], "--undo", running.PurgeID}},
		refusal{"live restore under a running policy", "policy/", exitInvalidInput, restoreLive("policy/", running.PurgeID)},
		refusal{"malformed file", "policy/", exitInvalidInput, []string{"import", writeTestFile(t, "key,value"), "--undo", running.PolicyID}},
		refusal{"export of other keys", "policy/", exitSuccess, []string{"import", exports["other/"], "--undo", running.PolicyID}},
		refusal{"rows of other keys", "policy/", exitSuccess, []string{"import", writeTestFile(t, makeImportLines("new/", 1)), "--undo", running.PolicyID}},
		refusal{"live restore of other keys", "policy/", exitInvalidInput, restoreLive("other/", running.PolicyID)},
		refusal{"unknown second purge", "policy/", exitFailure, []string{"import", exports["policy/"], "--undo", running.PolicyID, "--undo", "typo"}},
		refusal{"file without an as-of time", "old/", exitInvalidInput, []string{"import", foreignExport, "--undo", "old"}},
	)
	restartWithShortHistory(t, cluster)
	runner.waitUntilForgotten("old/00000", fmt.Sprint(old.CommitTimestamp))
	requireRefusals(
		refusal{"import beyond the history", "old/", exitInvalidInput, []string{"import", exports["old/"], "--undo", "old"}},
		refusal{"live restore beyond the history", "old/", exitInvalidInput, restoreLive("old/", "old")},
	)
}

func TestRestoreReturnsOnlyTheRowsOfThePurgesThatItNames(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source, _ := startSingleNode(t, local.Options{})
	for _, key := range []string{"leaving/1", "policy/1", "staying/1"} {
		source.putRow(key, "value")
	}
	export := source.exportPrefix("staying/")
	source.requireExit(exitSuccess, "backup", "create", url)
	policy := source.startPolicy("policy/")
	offboarding := source.runPurgeAndWait("--prefix", "leaving/", "--prefix", "staying/", "--name", "offboard")
	restore := []string{"backup", "restore", url, "--yes"}
	source.requireExit(exitSuccess, append(restore, "--live", "--prefix", "staying/", "--undo", "offboard")...)
	source.requireRows("staying/", "staying/1=value")

	result := source.requireNoUndo("leaving/", exitSuccess, append(restore, "--live", "--all")...)
	require.Contains(t, result.stderr, offboarding.PurgeID)
	require.Contains(t, source.requireExit(exitSuccess, "import", export).stderr, offboarding.PurgeID)

	target, _ := startSingleNode(t, local.Options{})
	require.Contains(t, target.requireExit(exitInvalidInput, append(restore, "--drill")...).stderr, offboarding.PurgeID)
	require.Contains(t, target.requireExit(exitInvalidInput, append(restore, "--drill", "--apply-undone", "--undo", policy.PurgeID)...).stderr,
		policy.PolicyID)
	target.requireExit(exitSuccess, append(restore, "--drill", "--apply-undone", "--undo", policy.PolicyID)...)
	require.Equal(t, []string{"policy/1=value"}, target.readRows("scan", "--all"))
	require.Equal(t, "forever", listPolicyRecords(target)[0].Keep)

	source.requireExit(exitSuccess, append(restore, "--live", "--prefix", "policy/", "--undo", policy.PolicyID)...)
	source.requireRows("policy/", "policy/1=value")
	require.Equal(t, "forever", listPolicyRecords(source)[0].Keep)
}

func TestLiveUndoInARestoredClusterAsksTheShardsForTheirHistory(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source, _ := startSingleNode(t, local.Options{})
	source.putRow("acme/1", "value")
	base := runProto(source, new(pb.Repository), "backup", "create", url).Periods[0].EndTimestamp
	purge := source.runPurgeAndWait("--prefix", "acme/", "--name", "offboard")
	source.waitUntil(func() bool {
		return runJSON[purgeRecord](source, "purge", "status", purge.PurgeID).LedgerState == "recorded"
	})
	target, _ := startSingleNode(t, local.Options{})
	target.requireExit(exitSuccess, "backup", "restore", url, "--take-over", "--fence-running-writer", "--yes")
	arguments := []string{"backup", "restore", url, "--live", "--prefix", "acme/", "--at", fmt.Sprint(base), "--undo", "offboard", "--yes"}
	require.Contains(t, target.requireNoUndo("acme/", exitInvalidInput, arguments...).stderr, "--allow-lost-deletes")
	target.requireExit(exitSuccess, append(arguments, "--allow-lost-deletes")...)
	target.requireRows("acme/", "acme/1=value")
}

func TestLiveUndoRestoresTheRowsJustBeforeThePurge(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	runner, _ := startSingleNode(t, local.Options{})
	runner.requireExit(exitSuccess, "backup", "schedule", url)
	runner.putRow("acme/1", "password")
	runner.requireExit(exitSuccess, "backup", "create", url)
	runner.putRow("acme/1", "redacted")
	runner.putRow("acme/2", "later")
	runner.runPurge("--prefix", "acme/", "--name", "mistake") // The change files do not cover it yet.
	runner.requireExit(exitSuccess, "backup", "restore", url, "--live", "--prefix", "acme/", "--undo", "mistake", "--yes")
	runner.requireRows("acme/", "acme/1=redacted", "acme/2=later")
}

// rerunUndoBeyondTheHistory returns once the undo has ended. If the first job finishes before the rerun has a hold, the rerun is refused.
func (runner commandRunner) rerunUndoBeyondTheHistory(arguments ...string) {
	if rerun := runner.runWithInput("", arguments...); rerun.exitCode != exitSuccess {
		require.Equal(runner.t, exitInvalidInput, rerun.exitCode, rerun.stderr)
		require.Regexp(runner.t, "history|--allow-lost-deletes|GC threshold", rerun.stderr)
		runner.waitUntil(func() bool { return !strings.Contains(runner.requireExit(exitSuccess, "hold", "list").stdout, "undo-") })
	}
}

func TestLiveUndoOutlastsTheHistory(t *testing.T) {
	t.Parallel()
	directory, secret := t.TempDir(), rand.Text()
	runner, cluster := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("acme/m")}})
	runner.putRow("acme/a", "value")
	runner.putRow("acme/deleted", "value")
	runner.putRow("acme/removed", "value")
	runner.putRow("acme/z", secret)
	runner.requireExit(exitSuccess, "backup", "create", "file://"+directory)
	runner.requireExit(exitSuccess, "delete", "acme/deleted")
	runner.requireExit(exitSuccess, "delete", "acme/removed")
	purge := runner.runPurgeAndWait("--prefix", "acme/", "--name", "mistake")
	arguments := []string{"backup", "restore", "file://" + directory, "--live", "--prefix", "acme/", "--undo", "mistake", "--yes"}
	lastFile := listFilesWith(t, directory, secret)[0]
	data := readTestFile(t, lastFile)
	require.NoError(t, os.WriteFile(lastFile, []byte(data[:len(data)-1]), 0o600))
	runner.requireExit(exitOutcomeUnknown, arguments...)
	runner.requireRows("acme/", "acme/a=value")

	restartWithShortHistory(t, cluster)
	runner.waitUntilForgotten("other", fmt.Sprint(purge.CommitTimestamp))
	runner.requireExit(exitOutcomeUnknown, arguments...) // The holds keep a rerun from being refused.
	require.NoError(t, os.WriteFile(lastFile, []byte(data), 0o600))
	runner.rerunUndoBeyondTheHistory(arguments...)
	runner.requireRows("acme/", "acme/a=value", "acme/z="+secret)
}

func TestUndoOfAPolicyLoadsWhatHoldsKeepOfItsPurges(t *testing.T) {
	t.Parallel()
	runner, cluster := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("a/x/"), []byte("a/y/"), []byte("a/z/")}})
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/x/", "--name", "first")
	runner.putRow("a/x/1", "value")
	first := runner.startPolicy("a/")
	restartWithShortHistory(t, cluster)
	runner.waitUntilForgotten("a/y/1", fmt.Sprint(first.CommitTimestamp))
	runner.requireExit(exitSuccess, "hold", "create", "--start", "a/y/", "--end", "a/z/", "--name", "second")
	runner.putRow("a/y/1", "value")
	runner.waitUntil(func() bool { return len(runner.listPurgeRecords("a/")) == 2 })
	runner.requireExit(exitSuccess, "purge", "undo", first.PolicyID, "--yes")
	runner.requireRows("a/", "a/x/1=value", "a/y/1=value")
}

func TestReceiptThatReplacesOthersIsUndoneOnlyByItsPolicy(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{Settings: quickErasureSettings})
	export := runner.exportRows("a/", 1)
	first := runner.startPolicy("a/")
	runner.putRow("a/second", "value")
	runner.waitUntil(func() bool {
		purges := runner.listPurgeRecords("a/")
		return len(purges) == 1 && purges[0].PurgeID != first.PurgeID
	})
	runner.requireExit(exitSuccess, "retention", "remove", "--prefix", "a/", "--yes")
	second := runner.listPurgeRecords("a/")[0]
	runner.requireNoUndo("a/", exitInvalidInput, "import", export, "--allow-lost-deletes", "--undo", second.PurgeID)
	runner.requireImport(importCounts{Loaded: 1}, export, "--allow-lost-deletes", "--undo", second.PolicyID)
}

func TestUndoNeedsAllPermissionsBeforeItsFirstMark(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,range-delete", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "write", "--prefix", "a/own/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	cluster.putRow("a/own/1", "value")
	cluster.putRow("a/other/1", "value")
	export := cluster.exportPrefix("a/")
	cluster.runPurgeAndWait("--prefix", "a/own/", "--name", "own")
	cluster.runPurgeAndWait("--prefix", "a/other/", "--name", "other")
	cluster.requireNoUndo("a/", exitPermissionDenied, "purge", "undo", "other", "--yes", "--user", "app")
	cluster.requireNoUndo("a/", exitPermissionDenied, "import", export, "--undo", "own", "--undo", "other", "--user", "app")
	cluster.requireExit(exitSuccess, "purge", "undo", "own", "--yes", "--user", "app")
	cluster.requireRows("a/", "a/own/1=value")
}

func TestUndoReturnsNoRowThatItsPurgeHasKept(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	cutoff := runner.putRow("leaving/old", "value")
	for _, key := range []string{"leaving/new", "leaving/listed", "staying/1"} {
		runner.putRow(key, "value")
	}
	export := runner.exportPrefix("staying/")
	batch := writeTestFile(t, `{"op": "delete_range", "prefix": "leaving/"}`+"\n"+`{"op": "delete", "key": "leaving/listed"}`)
	runner.requireExit(exitSuccess, "batch", batch, "--cutoff", cutoff, "--name", "expiry")
	runner.runPurgeAndWait("--prefix", "leaving/", "--prefix", "staying/", "--name", "offboard")
	runner.requireImport(importCounts{Loaded: 1}, export, "--undo", "offboard")
	runner.requireExit(exitSuccess, "purge", "undo", "expiry", "--yes")
	runner.requireRows("leaving/", "leaving/listed=value", "leaving/old=value")
}

func TestImportStopsANamedPolicyWhosePurgesPrecedeItsAsOfTime(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	export := runner.exportRows("a/", 1)
	purge := runner.startPolicy("a/")
	runner.requireImport(importCounts{Loaded: 1}, export, "--exported-at", "now", "--undo", purge.PolicyID)
	require.Equal(t, "forever", listPolicyRecords(runner)[0].Keep)
	require.NotEqual(t, "undone", runJSON[purgeRecord](runner, "purge", "status", purge.PurgeID).State)
}
