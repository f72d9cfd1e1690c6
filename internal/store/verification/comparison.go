package verification

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard"
)

// MaxRunningComparisonCount keeps each page's wait for a worker far below the history.
const MaxRunningComparisonCount = 4

// comparisonMethod asks a shard's leader for the hashes of its replicas' rows in a span. The response has the leader's,
// and those of the other replicas that have answered. It has none after a failure.
var comparisonMethod = rpc.NewMethod[pb.ShardVerification, pb.ShardVerification](73)

// RequestComparison calls comparisonMethod on leader.
func RequestComparison(endpoint *rpc.Endpoint, leader identity.NodeID, request *pb.ShardVerification, timeout time.Duration,
	done func(*pb.ShardVerification, error)) {
	comparisonMethod.Call(endpoint, leader, request, timeout, done)
}

// replicaComparer serves comparisonMethod. The requests of a shard's replicas share one comparison.
type replicaComparer struct {
	verifier *Verifier
	// The first MaxRunningComparisonCount of queue are running.
	queue []*replicaComparison
}

type replicaComparison struct {
	shardID         identity.ShardID
	span, remaining keyspan.Span
	// followers have answered for every page so far. hashes is nil before the first page.
	followers  []identity.NodeID
	hashes     map[identity.NodeID]uint64
	responders []func(*pb.ShardVerification)
}

func (comparer *replicaComparer) handleRequest(_ identity.NodeID, request *pb.ShardVerification, respond func(*pb.ShardVerification)) {
	shardID, span := identity.ShardID(request.ShardId), request.Span.GetKeySpan()
	for _, queued := range comparer.queue {
		if queued.shardID == shardID && queued.span.Equal(span) {
			queued.responders = append(queued.responders, respond)
			return
		}
	}
	comparison := &replicaComparison{shardID: shardID, span: span, remaining: span, responders: []func(*pb.ShardVerification){respond}}
	comparer.queue = append(comparer.queue, comparison)
	if len(comparer.queue) <= MaxRunningComparisonCount {
		comparer.readLocalPage(comparison)
	}
}

// readLocalPage takes a new timestamp for each page, so that a comparison may take longer than the history.
func (comparer *replicaComparer) readLocalPage(comparison *replicaComparison) {
	verifier, self := comparer.verifier, comparer.verifier.NodeID
	verifier.Replicas.ReadState(comparison.shardID, &comparison.remaining, func(state *shard.State, failure *pb.Error) {
		if failure != nil {
			comparer.finishComparison(comparison, nil)
			return
		}
		if comparison.hashes == nil {
			comparison.hashes = map[identity.NodeID]uint64{}
			for _, member := range state.Descriptor.Replicas {
				if member.GetNode() != self {
					comparison.followers = append(comparison.followers, member.GetNode())
				}
			}
		}
		page := &pb.ShardVerification{
			ShardId: uint64(comparison.shardID), Span: pb.NewSpan(comparison.remaining), ReadTimestamp: uint64(state.HighestTimestamp),
		}
		verifier.handleDigest(self, page, func(local *pb.ReplicaDigest) {
			if local.Error != nil {
				comparer.finishComparison(comparison, nil)
				return
			}
			comparison.hashes[self] += binary.BigEndian.Uint64(local.Hash)
			comparer.readFollowerPages(comparison, page, local.ResumeKey)
		})
	})
}

// readFollowerPages reads the part of page before resumeKey, or all of it if that is empty.
func (comparer *replicaComparer) readFollowerPages(comparison *replicaComparison, page *pb.ShardVerification, resumeKey []byte) {
	if len(resumeKey) > 0 {
		page.Span = pb.NewSpan(keyspan.Span{Start: comparison.remaining.Start, End: resumeKey})
	}
	comparer.verifier.CollectDigests(context.Background(), comparison.followers, page, func(digests []*pb.ReplicaDigest) {
		comparison.followers, comparison.remaining.Start = nil, resumeKey
		for _, digest := range digests {
			if nodeID := identity.NodeID(digest.NodeId); digest.Error == nil {
				comparison.followers = append(comparison.followers, nodeID)
				comparison.hashes[nodeID] += binary.BigEndian.Uint64(digest.Hash)
			}
		}
		if len(resumeKey) > 0 {
			comparer.readLocalPage(comparison)
		} else {
			comparer.finishComparison(comparison, append(comparison.followers, comparer.verifier.NodeID))
		}
	})
}

// finishComparison responds with the hashes of nodes, and starts the next comparison.
func (comparer *replicaComparer) finishComparison(comparison *replicaComparison, nodes []identity.NodeID) {
	response := &pb.ShardVerification{}
	for _, nodeID := range slices.Sorted(slices.Values(nodes)) {
		hash := binary.BigEndian.AppendUint64(nil, comparison.hashes[nodeID])
		response.Replicas = append(response.Replicas, &pb.ReplicaDigest{NodeId: uint32(nodeID), Hash: hash})
	}
	comparer.queue = slices.DeleteFunc(comparer.queue, func(queued *replicaComparison) bool { return queued == comparison })
	if len(comparer.queue) >= MaxRunningComparisonCount {
		comparer.readLocalPage(comparer.queue[MaxRunningComparisonCount-1])
	}
	for _, respond := range comparison.responders {
		respond(response)
	}
}
