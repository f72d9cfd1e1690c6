package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

func TestDebugLogListsCommandsAndFindsCorruption(t *testing.T) {
	directory, world := t.TempDir(), simenv.NewWorld(1)
	runCommand := func(expectedCode int) string {
		var output bytes.Buffer
		require.Equal(t, expectedCode, Run([]string{"debug", "log", "--data-dir", directory, "--shard", "2"}, nil, &output, &output), &output)
		return output.String()
	}
	require.Contains(t, runCommand(exitInvalidInput), "has no log")

	process := world.StartProcess()
	log, err := raftlog.Open(raftlog.Options{
		FS: osfs.New(), Directory: filepath.Join(directory, "log"), Loop: process, Executor: process, Random: world.NewRandom(),
	})
	require.NoError(t, err)
	var builder shard.EntryBuilder
	builder.AddWrite(&pb.WriteRequest{
		Id: &pb.RequestId{ClientId: 10, Sequence: 3}, Mutations: []*pb.Mutation{{Key: []byte("key"), Value: []byte("secret")}},
		RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte("a")))}, Cutoff: 99,
	})
	entry := raft.Entry{Index: 11, Term: 6, Data: builder.Finish(100)}
	log.OpenGroup(raftlog.GroupKey{ShardID: 2, ReplicaID: 1}, 10, 5).Append([]raft.Entry{entry}, raftlog.HardState{Term: 6}, 100)
	log.FinishRecovery()
	world.RunFor(time.Second)
	require.NoError(t, log.Close())

	actual := runCommand(exitSuccess)
	require.Regexp(t, `11 +6 +100 +write a/3: delete-range .* cutoff 99, put key \(6 B\)`, actual)
	require.NotContains(t, actual, "secret")

	path := filepath.Join(directory, "log", "000000000001.log")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[82] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.Contains(t, runCommand(exitCheckFailed), "batch 1 at offset 76 was synced, but is invalid")
}
