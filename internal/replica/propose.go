package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxBatchBytes is the size at which a batch of commands becomes an entry before the cycle ends.
const maxBatchBytes = 512 << 10

// proposal is a command that waits for its result: a client's write, or an internal command.
type proposal struct {
	write   *pb.WriteRequest
	respond Responder
	done    func(shard.Result)
	// isCrossShard is set if applying the command adds a prepared write.
	isCrossShard bool
}

// proposedEntry is an entry of the current term that is not yet applied.
type proposedEntry struct {
	// firstTimestamp identifies the entry: timestamps increase strictly along the log.
	firstTimestamp hlc.Timestamp
	proposals      []proposal
	byteCount      int
}

// Write proposes a validated write, whose cutoff the caller has bounded. respond runs on the loop.
func (replica *Replica) Write(request *pb.WriteRequest, respond Responder) {
	if failure := replica.checkLeader(); failure != nil {
		respond(&pb.Response{Error: failure})
		return
	}
	id, admission := shardpb.ConvertRequestID(request.Id), &replica.leadership.admission
	mustDefer := replica.mustDeferWrite(id)
	if !mustDefer && replica.answerRetry(id, request, respond) {
		return
	}
	isCrossShard := !shard.ContainsWrite(replica.state.Descriptor.GetKeySpan(), request)
	if failure := replica.checkWrite(request, isCrossShard); failure != nil {
		respond(&pb.Response{Error: failure})
		return
	}
	if failure := replica.checkRequestTimestamp(id.Timestamp); failure != nil && !mustDefer { // A deferred retry may have a result.
		respond(&pb.Response{Error: failure})
		return
	}
	if mustDefer {
		replica.deferProposal(deferredProposal{proposal: proposal{write: request, respond: respond}})
		return
	}
	admission.unapplied.addID(id)
	previousSize := replica.leadership.batch.GetSize()
	replica.leadership.batch.AddWrite(request)
	if replica.leadership.batch.GetSize()-previousSize >= maxBatchBytes {
		// The answer needs only the ID, and applying may decode a second copy. The original ID may share an allocation with the rest.
		request = &pb.WriteRequest{Id: &pb.RequestId{ClientId: request.Id.GetClientId(), Sequence: request.Id.GetSequence(), Timestamp: request.Id.GetTimestamp()}}
	}
	replica.addProposal(proposal{write: request, respond: respond, isCrossShard: isCrossShard}, previousSize)
}

// Propose proposes an internal command that does not change the descriptor. done runs on the loop.
func (replica *Replica) Propose(command *shardpb.Command, done func(shard.Result)) {
	failure, prepare := replica.checkLeader(), command.GetPrepare()
	if failure == nil && prepare != nil {
		failure = replica.checkPrepare(prepare)
	}
	if failure != nil {
		done(shard.Result{Error: failure})
		return
	}
	// Until the leader is ready, an unapplied entry may raise the GC threshold.
	if prepare != nil && !replica.leadership.isReady {
		replica.deferProposal(deferredProposal{proposal: proposal{done: done}, command: command})
		return
	}
	if advance, admission := command.GetAdvanceGc(), &replica.leadership.admission; advance != nil {
		oldestRequest, _ := replica.getRequestWindow()
		advance.RequestThreshold, admission.gcThreshold = uint64(oldestRequest), max(admission.gcThreshold, hlc.Timestamp(advance.Threshold))
	}
	previousSize := replica.leadership.batch.GetSize()
	replica.leadership.batch.AddCommand(command)
	replica.addProposal(proposal{done: done, isCrossShard: prepare != nil}, previousSize)
}

func (replica *Replica) addProposal(added proposal, previousSize int) {
	leadership := replica.leadership
	leadership.batched = append(leadership.batched, added)
	if added.isCrossShard {
		leadership.crossShardCount++
	}
	replica.host.proposalBytes += leadership.batch.GetSize() - previousSize
	if leadership.batch.GetSize() >= maxBatchBytes {
		replica.proposeBatch()
	}
	// Other commands than plain writes are steps of longer protocols, whose waits would add up.
	if host := replica.host; added.write == nil || added.isCrossShard {
		replica.closeBatch()
	} else if host.batchingLeaders.addReplica(replica) {
		host.Loop.Defer(env.PhaseBatch, host.closeBatchesFunc)
	}
}

// closeBatch makes the batched commands an entry in this cycle.
func (replica *Replica) closeBatch() {
	if leadership := replica.leadership; leadership != nil {
		leadership.isBatchDue = len(leadership.batched) > 0
	}
	replica.markChanged()
}

// proposeBatch turns the batched commands into an entry.
func (replica *Replica) proposeBatch() {
	switch {
	case !replica.hasProposal():
	case !replica.host.Clock.HasReference():
		replica.host.Loop.Schedule(tickInterval, replica.markChanged)
	default:
		replica.proposeEntry(replica.finishEntry())
	}
}

func (replica *Replica) hasProposal() bool {
	leadership := replica.leadership
	return replica.raft.GetTransferTarget() == 0 && (len(leadership.batched) > 0 || leadership.requestedTimestamp > replica.highestLogTimestamp)
}

// finishEntry stamps the batch, registers its proposals and returns the entry's data.
func (replica *Replica) finishEntry() []byte {
	leadership, host := replica.leadership, replica.host
	first := max(host.Clock.GetTimestamp(), host.GetFloor()+1, replica.highestLogTimestamp+1,
		leadership.batch.GetMinTimestamp(), leadership.requestedTimestamp)
	count := len(leadership.batched)
	replica.highestLogTimestamp = first + hlc.Timestamp(max(count, 1)-1)
	host.Clock.Observe(replica.highestLogTimestamp)
	host.stats.ProposedEntries++
	host.stats.ProposedCommands += uint64(count)
	if count > 0 {
		leadership.proposed = append(leadership.proposed, proposedEntry{
			firstTimestamp: first, proposals: leadership.batched, byteCount: leadership.batch.GetSize(),
		})
		leadership.batched, leadership.spareProposals, leadership.isBatchDue = slices.Grow(leadership.spareProposals, count), nil, false
	}
	return leadership.batch.Finish(first)
}

// proposeEntry appends data to the log of a leader that is not transferring its leadership.
func (replica *Replica) proposeEntry(data []byte) {
	replica.raft.Propose(data)
	for _, follower := range replica.leadership.followers {
		follower.batch.AddEntry(len(data))
	}
	replica.markChanged()
}

// deliverResults answers the proposals of an applied entry, if this leader proposed it.
func (replica *Replica) deliverResults(entry raft.Entry, results []shard.Result) {
	leadership := replica.leadership
	if leadership == nil || len(leadership.proposed) == 0 || entry.Term != leadership.term {
		return
	}
	head := leadership.proposed[0]
	if header, _ := shard.ReadEntryHeader(entry); header.FirstTimestamp != head.firstTimestamp {
		return
	}
	if leadership.proposed[0] = (proposedEntry{}); len(leadership.proposed) == 1 {
		leadership.proposed = leadership.proposed[:0] // The next entry reuses the array.
	} else {
		leadership.proposed = leadership.proposed[1:]
	}
	replica.host.proposalBytes -= head.byteCount
	responses := make([]pb.Response, len(head.proposals))
	for index, proposal := range head.proposals {
		result := results[index]
		if proposal.isCrossShard {
			leadership.crossShardCount--
		}
		if proposal.write != nil {
			leadership.admission.unapplied.removeID(shardpb.ConvertRequestID(proposal.write.Id))
		}
		if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_WRONG_SHARD {
			result.Error.Routes = []*pb.Route{replica.GetRoute()}
		}
		switch {
		case proposal.write == nil:
			proposal.done(result)
		case result.IsPending:
			replica.host.Listener.OnPendingWrite(replica, proposal.write, proposal.respond)
		default:
			responses[index].Write, responses[index].Error = result.Write, result.Error
			proposal.respond(&responses[index])
		}
	}
	if clear(head.proposals); cap(head.proposals) <= maxRetainedEntryCount {
		leadership.spareProposals = head.proposals[:0]
	}
}

// failProposals answers the proposals of a leadership that has ended.
func (replica *Replica) failProposals(leadership *leadership) {
	failAll := func(proposals []proposal, failure *pb.Error) {
		for _, proposal := range proposals {
			if proposal.write == nil {
				proposal.done(shard.Result{Error: failure})
			} else {
				proposal.respond(&pb.Response{Error: failure})
			}
		}
	}
	for _, entry := range leadership.proposed {
		replica.host.proposalBytes -= entry.byteCount
		failAll(entry.proposals, replica.newRoutingError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "lost its leadership after logging the write"))
	}
	if len(leadership.batched) > 0 {
		replica.host.proposalBytes -= leadership.batch.GetSize()
		failAll(leadership.batched, replica.newNotLeaderError())
	}
	for _, deferred := range leadership.admission.deferred {
		replica.host.proposalBytes -= deferred.byteCount
		failAll([]proposal{deferred.proposal}, replica.newNotLeaderError())
	}
}
