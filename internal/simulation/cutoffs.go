package simulation

import (
	"math"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// cutoffObservations hold what the invariants of cutoffs need.
type cutoffObservations struct {
	// deadlines has the time by which a node had to fix the cutoff of the call with a given first span.
	deadlines map[*pb.Span]time.Duration
	// loggedCutoffs has the cutoff of each batch that has been pending, by the values that it puts.
	loggedCutoffs map[marker]uint64
}

func newCutoffObservations() cutoffObservations {
	return cutoffObservations{deadlines: map[*pb.Span]time.Duration{}, loggedCutoffs: map[marker]uint64{}}
}

// cutoffCallCount is how many calls a client makes at once for a cutoff, as the Go client does.
const cutoffCallCount = 3

// requestCutoff passes done the first response of callCount calls, or CUTOFF_TIMEOUT if there is none within the default timeout.
func (client *client) requestCutoff(spans []*pb.Span, callCount int, done func(*pb.Response)) {
	cluster, isDone := client.cluster, false
	finish := func(response *pb.Response) {
		if !isDone {
			isDone = true
			done(response)
		}
	}
	cluster.world.Schedule(pb.DefaultCutoffTimeout, func() {
		finish(&pb.Response{Error: pb.NewCutoffTimeoutError(pb.DefaultCutoffTimeout, "no node answered")})
	})
	for range callCount {
		client.startCall(&pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: spans}}, cluster.getTime()+pb.DefaultCutoffTimeout, finish)
	}
}

// recordCutoffDeadline runs when a node receives its copy of request.
func (cluster *cluster) recordCutoffDeadline(request *pb.Request) {
	if write := request.Write; len(write.GetRangeDeletes()) > 0 && write.Cutoff == 0 && !write.Purge.GetSeal() {
		request = write.NewCutoffRequest()
	}
	if cutoff := request.GetTimestamp; cutoff != nil {
		cluster.history.cutoffs.deadlines[cutoff.Spans[0]] = cluster.getTime() + cutoff.GetCutoffTimeout()
	}
}

// getCutoffTime returns the checker's CutoffTime for a write whose cutoff the client has just learned.
func (cluster *cluster) getCutoffTime(write *pb.WriteRequest) time.Duration {
	if len(write.RangeDeletes) == 0 {
		return 0
	}
	return min(cluster.getTime(), cluster.history.cutoffs.deadlines[write.RangeDeletes[0]])
}

func (cluster *cluster) observeCutoffs(observed *machine) {
	observed.node.Store.Subscribe(store.Observer{OnVoterReport: cluster.checkVoterReport, OnLeaderState: cluster.checkPendingCutoffs})
}

// checkVoterReport checks that only a verified replica supplies a cutoff, and only for descriptors that
// it has not replaced, and that its log exceeds by at most one change.
func (cluster *cluster) checkVoterReport(voter *replica.Replica, report *storepb.VoterReport) {
	cluster.counts["checked: voter reports"]++
	state := voter.Inspect()
	applied := state.Applied.Descriptor.Generation
	logged := applied
	if first := state.Applied.AppliedIndex + 1; first <= state.LastIndex {
		entries, _ := voter.GetLogGroup().GetEntries(first, state.LastIndex+1, math.MaxInt) // An error stops the node.
		for _, entry := range entries {
			if header, _ := shard.ReadEntryHeader(entry); header.ChangesDescriptor {
				logged++
			}
		}
	}
	if !state.IsVerified || report.MinGeneration < applied || report.MinGeneration+1 < logged {
		cluster.reportFailure("cutoff: a replica (verified: %t) that has applied generation %d and logged generation %d reports %v",
			state.IsVerified, applied, logged, report)
	}
}

// checkPendingCutoffs checks that every attempt of a call has one cutoff. Only a pending write can
// abort, and so be logged again under another request ID.
func (cluster *cluster) checkPendingCutoffs(id identity.ShardID, state *shard.State) {
	if id.IsSystem() { // Only the values of clients identify a call.
		return
	}
	logged := cluster.history.cutoffs.loggedCutoffs
	for _, pending := range state.Pending {
		write := pending.Request
		for _, mutation := range write.Mutations {
			if write.Cutoff == 0 || len(mutation.Value) < len(marker{}) || write.Purge.GetName() != "" { // A rerun is another call.
				continue
			}
			if first := logged[marker(mutation.Value)]; first != 0 && first != write.Cutoff {
				cluster.reportFailure("cutoff: one call has logged the cutoffs %d and %d", first, write.Cutoff)
			}
			logged[marker(mutation.Value)] = write.Cutoff
		}
	}
}
