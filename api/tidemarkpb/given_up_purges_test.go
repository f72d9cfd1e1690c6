package tidemarkpb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecoveriesAfterAPurgeCanGiveItUp(t *testing.T) {
	legacy, first, second := &ShardRecovery{Epoch: 1}, &ShardRecovery{Epoch: 2, KeptThrough: 100}, &ShardRecovery{Epoch: 3, KeptThrough: 200}
	ofOtherShard := &ShardRecovery{Epoch: 3, ShardStart: []byte("m"), KeptThrough: 200}
	descriptor := &ShardDescriptor{End: []byte("m"), Lineage: []*ShardRecovery{legacy, first, second}}
	for _, test := range []struct {
		commit   uint64
		after    *ShardRecovery
		start    string
		expected bool
	}{
		{100, legacy, "a", false}, {101, legacy, "a", true}, {101, legacy, "m", false}, {1 << 60, legacy, "a", true},
		{200, first, "a", false}, {201, first, "a", true}, {201, second, "a", false}, {201, ofOtherShard, "a", true},
	} {
		purge := &Purge{
			Spans: []*Span{{Start: []byte(test.start), End: []byte("z")}}, CommitTimestamp: test.commit,
			RecoveryIds: AddRecoveryID(nil, (&ShardDescriptor{Lineage: []*ShardRecovery{test.after}}).GetLastRecoveryID()),
		}
		require.Equal(t, test.expected, descriptor.MayHaveGivenUp(purge), "%v", test)
	}
	lineage, _ := descriptor.MergeReplacements([]*ShardRecovery{{Epoch: 2, ReplacedEpochs: []uint64{9}}})
	require.Equal(t, first.KeptThrough, lineage[1].KeptThrough)
}
