package replica

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// proposedEntry is an entry of the current term that is not yet applied.
type proposedEntry struct {
	// firstTimestamp identifies the entry: timestamps increase strictly along the log.
	firstTimestamp hlc.Timestamp
	proposals      []proposal
	byteCount      int
	// proposalTime is monotonic.
	proposalTime time.Duration
}

// deliverResults answers the proposals of an applied entry, if this leader proposed it.
func (proposer *proposer) deliverResults(entry raft.Entry, results []shard.Result) {
	replica := proposer.replica
	leadership := replica.leadership
	if len(proposer.proposed) == 0 || entry.Term != leadership.term {
		return
	}
	head := proposer.proposed[0]
	if header, _ := shard.ReadEntryHeader(entry); header.FirstTimestamp != head.firstTimestamp {
		return
	}
	if proposer.proposed[0] = (proposedEntry{}); len(proposer.proposed) == 1 {
		proposer.proposed = proposer.proposed[:0] // The next entry reuses the array.
	} else {
		proposer.proposed = proposer.proposed[1:]
	}
	replica.host.proposalBytes -= head.byteCount
	responses := make([]pb.Response, len(head.proposals))
	for index, proposal := range head.proposals {
		result := results[index]
		proposal.trace.BeginStageAt(stagetrace.WriteCommit, head.proposalTime)
		proposal.trace.BeginStageAt(stagetrace.WriteApply, replica.apply.startTime)
		if proposal.isCrossShard {
			proposer.crossShardCount--
		}
		if proposal.write != nil {
			proposer.unapplied.removeID(proposal.id)
		}
		if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_WRONG_SHARD {
			result.Error.Routes = []*pb.Route{replica.GetRoute()}
		}
		switch {
		case proposal.write == nil:
			proposal.done(result)
		case result.IsPending:
			replica.host.Stages.BeginStage(proposal.trace, stagetrace.WriteCrossShard)
			replica.host.Listener.OnPendingWrite(replica, proposal.write, proposal.respond)
		default:
			responses[index].Write, responses[index].Error = result.Write, result.Error
			proposal.respond(&responses[index])
		}
	}
	if clear(head.proposals); cap(head.proposals) <= maxRetainedEntryCount {
		proposer.spareProposals = head.proposals[:0]
	}
}

// failProposals answers the proposals of a leadership that has ended.
func (proposer *proposer) failProposals() {
	replica := proposer.replica
	failAll := func(proposals []proposal, failure *pb.Error) {
		for _, proposal := range proposals {
			if proposal.write == nil {
				proposal.done(shard.Result{Error: failure})
			} else {
				proposal.respond(&pb.Response{Error: failure})
			}
		}
	}
	for _, entry := range proposer.proposed {
		replica.host.proposalBytes -= entry.byteCount
		for _, proposal := range entry.proposals {
			proposal.trace.BeginStageAt(stagetrace.WriteCommit, entry.proposalTime)
		}
		failAll(entry.proposals,
			replica.newRoutingError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "lost its leadership after logging the write"))
	}
	for _, unproposed := range slices.Concat(proposer.fullBatches, []fullBatch{{proposer.batch, proposer.batched}}, proposer.decisions) {
		replica.host.proposalBytes -= unproposed.builder.GetSize()
		failAll(unproposed.proposals, replica.newNotLeaderError())
	}
	for _, deferred := range append(proposer.counterQueue.takeAttempts(), proposer.deferred...) {
		replica.host.proposalBytes -= deferred.byteCount
		failAll([]proposal{deferred.proposal}, replica.newNotLeaderError())
	}
}
