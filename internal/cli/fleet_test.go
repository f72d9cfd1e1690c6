package cli

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/tuple"
)

type shardList struct{ Shards []shardRecord }

type nodeList struct {
	Nodes []struct {
		ID           uint32
		State        string
		IsErased     bool `json:"is_erased"`
		ReplicaCount int  `json:"replica_count"`
	}
}

func TestShardCommands(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 6, Settings: []string{"--disable-balancing=true"}}))
	runner.requireExit(exitSuccess, "put", "m/1", "value")
	halves := runJSON[shardList](runner, "shard", "split", "m").Shards
	require.Len(t, halves, 2)
	require.Equal(t, []string{"", "m", "m", ""}, []string{halves[0].Start, halves[0].End, halves[1].Start, halves[1].End})
	runner.requireExit(exitSuccess, "shard", "split", "m")

	shardID, from := fmt.Sprint(halves[1].ID), fmt.Sprint(halves[1].Voters[0])
	require.Contains(t, runner.requireExit(exitInvalidInput, "shard", "move", shardID, "--from", from, "--to", "2").stderr, "already has a voter on node 2")
	require.Equal(t, []uint32{2, 3, 4, 5, 6}, runJSON[shardList](runner, "shard", "move", shardID, "--from", from, "--to", "6").Shards[0].Voters)
	require.EqualValues(t, 6, runJSON[shardList](runner, "shard", "transfer-leader", shardID, "--to", "6").Shards[0].Leader)
	require.Len(t, runJSON[shardList](runner, "shard", "list", "--node", "6").Shards, 1)

	// Carriage returns alone would make one permanent boundary of all the keys.
	refusal := runner.runWithInput("d\re\rf\r", "shard", "pre-split", "-")
	require.Equal(t, exitInvalidInput, refusal.exitCode)
	require.Contains(t, refusal.stderr, "line 1: the key has a carriage return")

	// A byte-order mark, CRLF, a blank line and a repeated key change nothing.
	result := runner.runWithInput("\ufeffx\r\n\r\nc\r\nx\r\nm\r\n", "shard", "pre-split", "-")
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	var starts []string
	for _, shard := range runJSON[shardList](runner, "shard", "list", "--all").Shards {
		starts = append(starts, shard.Start)
	}
	require.Equal(t, []string{"", "c", "m", "x"}, starts)
	runner.requireExit(exitSuccess, "shard", "pre-split", "--integers", "1..100", "--shards", "10")
	require.Len(t, runJSON[shardList](runner, "shard", "list").Shards, 1+4+9)
	require.Contains(t, runner.requireExit(exitSuccess, "get", "m/1").stdout, "value")

	for _, arguments := range [][]string{
		{"split", ""}, {"pre-split"}, {"pre-split", "-"}, {"pre-split", "--integers", "5..1", "--shards", "2"},
		{"pre-split", "--integers", "1..5", "--shards", "6"}, {"transfer-leader", "999", "--to", "1"}, {"move", "x", "--from", "1", "--to", "2"},
	} {
		runner.requireExit(exitInvalidInput, append([]string{"shard"}, arguments...)...)
	}
}

func TestNodeCommands(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 6})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	runner.requireExit(exitInvalidInput, "node", "drain", "77")

	removed := runJSON[nodeList](runner, "node", "decommission", "2").Nodes[0]
	require.Equal(t, "NODE_STATE_DECOMMISSIONED", removed.State)
	require.True(t, removed.IsErased)
	require.Zero(t, removed.ReplicaCount)
	require.NoError(t, cluster.FindNode(2).Kill())
	require.Len(t, runJSON[nodeList](runner, "node", "list").Nodes, 5)
	require.Len(t, runJSON[nodeList](runner, "node", "list", "--all").Nodes, 6)
	require.Contains(t, runner.requireExit(exitPreconditionFailed, "node", "decommission", "3").stderr, "add a node first")

	runner.requireExit(exitSuccess, "node", "drain", "3")
	runner.requireExit(exitSuccess, "node", "drain", "4")
	require.Contains(t, runner.requireExit(exitPreconditionFailed, "node", "drain", "5").stderr, "no quorum")
	runner.requireExit(exitSuccess, "node", "drain", "4", "--cancel")

	require.Contains(t, runner.requireExit(exitPreconditionFailed, "node", "declare-destroyed", "3", "--yes").stderr, "its disk exists")
	require.NoError(t, cluster.FindNode(3).Kill())
	runner.requireExit(exitInvalidInput, "node", "declare-destroyed", "3")
	require.Eventually(t, func() bool {
		return runner.runWithInput("yes\n", "node", "declare-destroyed", "3").exitCode == exitSuccess
	}, time.Minute, 200*time.Millisecond)
	require.Contains(t, runner.requireExit(exitSuccess, "get", "key").stdout, "value")
}

func TestDivideIntegerRange(t *testing.T) {
	keys, err := divideIntegerRange("1..10", 3)
	require.NoError(t, err)
	require.Equal(t, [][]byte{tuple.AppendInt(nil, 4), tuple.AppendInt(nil, 7)}, keys)

	keys, err = divideIntegerRange("0..9223372036854775807", 1000)
	require.NoError(t, err)
	require.True(t, slices.IsSortedFunc(keys, slices.Compare))
}

func TestLeaderZonesCommand(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{ZoneCount: 3}))
	type zoneList struct{ Zones []string }
	runner.requireExit(exitInvalidInput, "node", "leader-zones", "zone-4")
	runner.requireExit(exitInvalidInput, "node", "leader-zones", "zone-3", "--clear")
	runner.requireExit(exitSuccess, "node", "leader-zones", "zone-3")
	require.Equal(t, []string{"zone-3"}, runJSON[zoneList](runner, "node", "leader-zones").Zones)
	runner.requireExit(exitSuccess, "node", "leader-zones", "--clear")
	require.Empty(t, runJSON[zoneList](runner, "node", "leader-zones").Zones)
}
