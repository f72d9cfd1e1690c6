package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUndoOfManyKeysInFewGrantsFitsTheHoldQuota(t *testing.T) {
	t.Parallel()
	const grantCount, keysPerGrant = 7, 99
	var prefixes []string
	var puts, deletes strings.Builder
	for grantIndex := range grantCount {
		prefixes = append(prefixes, fmt.Sprintf("a/%d/", grantIndex))
		for keyIndex := range keysPerGrant {
			key := fmt.Sprintf("%s%01000d", prefixes[grantIndex], keyIndex) // Long keys fill the quota with fewer holds.
			fmt.Fprintf(&puts, `{"op": "put", "key": %q, "value": "value"}`+"\n", key)
			fmt.Fprintf(&deletes, `{"op": "delete", "key": %q}`+"\n", key)
		}
	}
	cluster := startTenantCluster(t, "read,write,range-delete,read-held", prefixes...)
	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, puts.String()))
	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, deletes.String()), "--name", "mistake")
	result := cluster.runWithInput("", "purge", "undo", "mistake", "--yes", "--user", "app")
	require.True(t, result.exitCode == exitSuccess || strings.Contains(result.stderr, "above its quota"), result.stderr)
	assert.Equal(t, exitSuccess, result.exitCode, result.stderr)
}

func TestUndoOfATenantHoldsManySeparateSpansOrMarksNothing(t *testing.T) {
	t.Parallel()
	var prefixes, deletes []string
	for index := range 65 {
		prefixes = append(prefixes, fmt.Sprintf("a/%02d/", index))
		deletes = append(deletes, fmt.Sprintf(`{"op": "delete_range", "prefix": %q}`+"\n", prefixes[index]))
	}
	cluster := startTenantCluster(t, "read,write,range-delete", prefixes...)
	cluster.putRow("a/00/1", "value")
	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, strings.Join(deletes[:17], "")), "--name", "mistake")
	result := cluster.requireExit(exitSuccess, "purge", "undo", "mistake", "--yes", "--user", "app")
	assert.NotContains(t, result.stderr, "no hold")
	cluster.requireRows("a/", "a/00/1=value")

	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, strings.Join(deletes, "")), "--name", "wide")
	result = cluster.requireExit(exitPermissionDenied, "purge", "undo", "wide", "--yes", "--user", "app")
	assert.Contains(t, result.stderr, "more than 64 holds")
	assert.NotEqual(t, "undone", runJSON[purgeRecord](cluster.commandRunner, "purge", "status", "wide").State)
	cluster.requireExit(exitSuccess, "purge", "undo", "wide", "--yes")
	cluster.requireRows("a/", "a/00/1=value")
}
