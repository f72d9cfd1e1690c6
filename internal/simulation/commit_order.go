package simulation

import (
	"math/rand/v2"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// configureCommitOrder separates the clocks by more than a node accepts from a peer, and follows each cross-shard write with
// another call at the instant at which it becomes known. Only the commit protocol then orders the two.
func configureCommitOrder(drawn *parameters, random *rand.Rand) {
	drawn.loadDuration, drawn.callInterval, drawn.faultInterval = 2*time.Second, 20*time.Millisecond, 400*time.Millisecond
	drawn.faults = append(drawSubset(random, []Fault{FaultPause, FaultKill, FaultIsolation}), FaultDelayedMessages)
	drawn.machineCount, drawn.shardCount, drawn.warmUpDuration = drawElement(random, 5, 7), 2+random.IntN(2), 300*time.Millisecond
	drawn.shardLead, drawn.clockSkew, drawn.hasWideWrites, drawn.followsCommits = 0, 450*time.Millisecond, true, true
}

// followCommit makes a call that must be ordered after a write of key, which a client has just learned of.
func (cluster *cluster) followCommit(key []byte) {
	if !cluster.followsCommits || cluster.history.activeCount >= maxActiveCount {
		return
	}
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: drawElement(cluster.random, key, cluster.drawKey()), Value: cluster.drawValue()}}}
	if cluster.random.IntN(8) == 0 {
		write = &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}}
	}
	cluster.clients[0].runWrite(write, cutoffFromClient, func(*pb.Error) {})
}
