package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// commitWrite applies one mutation in the script's notation, with precondition on the key k.
func (script *script) commitWrite(timestamp hlc.Timestamp, mutation string, precondition *pb.Precondition) string {
	request := script.parseWrite(scriptLine{words: []string{mutation}})
	request.Precondition, precondition.Key = precondition, []byte("k")
	return formatResult(script.commitCommand(firstShardID, timestamp, &shardpb.Command{Kind: &shardpb.Command_Write{Write: request}}))
}

func TestPreconditionOnPointDeletes(t *testing.T) {
	t.Parallel()
	makePrecondition := func(committedAfter uint64, requiresHistory bool) *pb.Precondition {
		return &pb.Precondition{IfNotPurged: &pb.PurgeMatch{CommittedAfter: committedAfter, IncludesPointDeletes: true, RequiresHistory: requiresHistory}}
	}
	for seed := range uint64(10) {
		script := newScript(t, seed)
		script.runLine("10 write k=1")
		script.runLine("20 write -k")
		require.Equal(t, "PRECONDITION_FAILED", script.commitWrite(21, "k=2", makePrecondition(19, true)))
		require.Equal(t, "commit 22", script.commitWrite(22, "k=2", makePrecondition(20, true)))
		require.Equal(t, "commit 23", script.commitWrite(23, "k=3", makePrecondition(19, true)), "the delete is not the last write")
		require.Equal(t, "commit 24", script.commitWrite(24, "-k", &pb.Precondition{IfTimestamp: 23, SourceTimestamp: 23}))
		require.Equal(t, "commit 25", script.commitWrite(25, "k=4", makePrecondition(19, true)), "the delete has a source")
		script.runLine("26 write -k")
		require.Equal(t, "commit 27", script.runLine("27 write k=5 not-purged:k@0@19"), "entries of older releases ignore point deletes")

		// Only some replicas still have a delete at the GC threshold.
		script.runLine("30 write -k")
		script.runLine("40 gc 30")
		require.Equal(t, "BELOW_GC_THRESHOLD 30", script.commitWrite(41, "k=6", makePrecondition(29, true)))
		require.Equal(t, "commit 42", script.commitWrite(42, "k=6", makePrecondition(29, false)))
		require.Equal(t, "commit 43", script.commitWrite(43, "k=7", makePrecondition(29, true)), "the key is present")
		script.requireEqualMetadata()
	}
}

func TestPreconditionOnUndos(t *testing.T) {
	t.Parallel()
	const flag = sourceTimestampFlag
	for _, test := range []struct {
		undo                                      string
		source, version, committedAfter           uint64
		includesUndos, requiresHistory, isRefused bool
	}{
		{"-k", 10, 10, 15, true, false, true},
		{"-k", 10 | flag, 10, 15, true, false, true},
		{"k=copy", 10, 10, 15, true, false, true},
		{"-k", 10 | flag, 5, 15, true, true, true},
		{"-k", 10 | flag, 10, 15, false, true, false},
		{"-k", 10 | flag, 10, 20, true, true, false},
		{"-k", 10 | flag, 12, 15, true, false, false},
		{"-k", 10, 5, 15, true, true, false},
		{"k=copy", 10, 12, 15, true, true, false},
		{"k=imported", 10 | flag, 10, 15, true, true, false},
	} {
		script := newScript(t, 0)
		script.runLine("10 write k=1")
		require.Equal(t, "commit 20", script.commitWrite(20, test.undo, &pb.Precondition{IfTimestamp: 10, SourceTimestamp: test.source}))
		result := script.commitWrite(21, "k=2", &pb.Precondition{IfNotPurged: &pb.PurgeMatch{
			VersionTimestamp: test.version, CommittedAfter: test.committedAfter,
			IncludesPointDeletes: true, IncludesUndos: test.includesUndos, RequiresHistory: test.requiresHistory,
		}})
		require.Equal(t, test.isRefused, result != "commit 21", "%+v: %s", test, result)
	}
}

func TestSourceTimestampDoesNotChangeTheRule(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		script := newScript(t, seed)
		require.Equal(t, "commit 20", script.commitWrite(20, "k=copy", &pb.Precondition{IfAbsent: true, SourceTimestamp: 5}))
		script.runLine("21 write [a,m) cutoff:19")
		require.Contains(t, script.runLine("read 21 [a,m)"), "k=copy")
		script.requireAgreement(firstShardID, func(machine *Machine) string {
			isStored, err := machine.HasVersion([]byte("k"), 20, shardpb.ConvertRequestID(&pb.RequestId{ClientId: 100, Sequence: 1, Timestamp: 1}), false)
			require.NoError(t, err)
			require.True(t, isStored)
			return ""
		})
		script.runLine("22 write [a,m) cutoff:20")
		require.NotContains(t, script.runLine("read 22 [a,m)"), "k=copy")
	}
}
