package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestFollowerWithLessMemoryStaysWithinItsTombstoneBudget(t *testing.T) {
	const budgetBytes, purgeCount = 16 << 10, 1000
	cluster := startTestClusterWithMemory(t, 5, 128<<20)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	follower := cluster.nodes[0]
	if follower == leader {
		follower = cluster.nodes[1]
	}
	follower.store.Scheduler.Budgets.TombstoneBytes, follower.store.Scheduler.Budgets.MaxTombstoneBytes = budgetBytes/2, budgetBytes
	for index := range purgeCount {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		request.Write.RangeDeletes = []*pb.Span{pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "tenant/%d", index)))}
		cluster.sendRequest(leader, request, 5*time.Second)
	}
	cluster.world.RunFor(3 * time.Second)
	assert.Less(knownbug.ExpectFailure(t, "known-tombstone-memory"), follower.store.GetStats().TombstoneBytes, int64(2*budgetBytes))
}
