package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The replicas of a script flush, compact, restart and install snapshots on different schedules.

func TestReplicasSkipTheSameRowsOfALoad(t *testing.T) {
	for seed := range uint64(5) {
		script, load := newScript(t, seed), &shardpb.Load{FilterTimestamp: 20}
		for _, key := range []string{"a", "b", "c", "d", "e", "f", "z"} {
			load.Rows = append(load.Rows, &pb.Row{Key: []byte(key), Value: []byte("loaded"), Timestamp: 5})
			script.writtenKeys[key] = true
		}
		for _, line := range []string{
			"10 write -a", "11 write [b,c) cutoff:9", "21 gc 20", "22 write c=put", "23 write -d", "24 write [e,f) cutoff:5", "25 split x",
		} {
			require.Regexp(t, "^(at|commit) ", script.runLine(line))
		}
		script.commitCommand(firstShardID, 30, &shardpb.Command{Kind: &shardpb.Command_Load{Load: load}})
		script.runLine("40 gc 35")
		require.Equal(t, "a=loaded@5 b=loaded@5 c=put@22 f=loaded@5", script.runLine("read 40"))
		script.requireEqualMetadata()
	}
}

func TestEveryReplicaKeepsThePointDeletesOfALoadJob(t *testing.T) {
	for seed := range uint64(5) {
		script := newScript(t, seed)
		policy := &shardpb.GCPolicy{Version: 1, LoadJobs: []*pb.LoadJob{{Span: pb.NewSpan(parseSpan("[x,z)")), AsOf: 15}}}
		script.commitCommand(firstShardID, 10, &shardpb.Command{Kind: &shardpb.Command_SetGcPolicy{SetGcPolicy: policy}})
		for _, line := range []string{"11 write y=secret", "20 write -a -y", "30 gc 25", "31 split m", "40 gc 35"} {
			require.Regexp(t, "^(at|commit) ", script.runLine(line))
		}
		for key, expected := range map[string]KeyHistory{"a": {DeleteHorizon: 35}, "y": {DeleteHorizon: 15, DeleteTimestamp: 20}} {
			actual := script.requireAgreement(script.findShard([]byte(key)), func(machine *Machine) string {
				histories, _, err := machine.ReadKeyHistories(HistoryQuery{Keys: [][]byte{[]byte(key)}, AsOf: 15, ReadTimestamp: 40})
				require.NoError(t, err)
				return fmt.Sprint(histories[0])
			})
			require.Equal(t, fmt.Sprint(expected), actual, key)
		}
		require.Equal(t, "false", script.runLine("stored secret"))
	}
}
