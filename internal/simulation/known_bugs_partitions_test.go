package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The manual's erasure of a person needs one partition for each shard.
func TestIsolatedNodeListsNoOutdatedPartitions(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	voters := scenario.listVoters()
	connected, isolated := voters[0], voters[1]
	listPartitions := func(gateway *machine) (partitions []*pb.Span, failure *pb.Error) {
		isDone, request := false, &pb.ListPartitionsRequest{Span: pb.NewSpan(keyspan.Span{}), Count: 10_000}
		gateway.process.Post(func() {
			gateway.node.Feeds.ListPartitions(request, func(response *pb.ListPartitionsResponse, refusal *pb.Error) {
				partitions, failure, isDone = response.GetPartitions(), refusal, true
			})
		})
		require.True(t, scenario.runUntil(func() bool { return isDone }, time.Minute))
		return partitions, failure
	}
	before, _ := listPartitions(connected)
	scenario.transferLeader(identity.DirectoryShardID, connected)
	scenario.isolateMachines(isolated)
	connected.process.Post(func() { connected.node.Directory.SplitShard(makeKey(1), func(failure *pb.Error) { require.Nil(t, failure) }) })
	scenario.runFor(20 * time.Second)
	expected, _ := listPartitions(connected)
	require.Len(t, expected, len(before)+1)

	actual, failure := listPartitions(isolated)
	assert.True(knownbug.ExpectFailure(t, "erasure-uses-stale-shards"), failure != nil || len(actual) == len(expected), "partitions: %v", actual)
}
