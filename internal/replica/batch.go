package replica

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// maxBatchBytes is the size at which a batch of commands becomes an entry before the cycle ends.
const maxBatchBytes = 512 << 10

type fullBatch struct {
	builder   shard.EntryBuilder
	proposals []proposal
}

// Urgency says how long a command waits for others to share its entry, its packets and its syncs.
type Urgency uint8

// The urgencies.
const (
	// DueNow makes an entry in this cycle.
	DueNow Urgency = iota
	// DueWithBatch waits for env.PhaseBatch, as a plain write does.
	DueWithBatch
	// DueWithNextEntry waits until the shard needs an entry for another reason, or for the next tick.
	DueWithNextEntry
)

// addProposal follows the addition of a command to the batch, whose size was previousSize.
func (proposer *proposer) addProposal(added proposal, previousSize int, urgency Urgency) {
	replica := proposer.replica
	proposer.batched = append(proposer.batched, added)
	if added.isCrossShard {
		proposer.crossShardCount++
	}
	replica.host.proposalBytes += proposer.batch.GetSize() - previousSize
	if proposer.batch.GetSize() >= maxBatchBytes {
		if proposer.proposeBatch(); len(proposer.batched) > 0 {
			proposer.startNextBatch()
		}
	}
	replica.scheduleBatch(urgency)
}

func (replica *Replica) scheduleBatch(urgency Urgency) {
	switch host := replica.host; {
	case urgency == DueNow:
		replica.closeBatch()
	case urgency == DueWithNextEntry:
		replica.leadership.proposer.isDueAtTick = true
		replica.requestTick()
	case host.batchingLeaders.addReplica(replica):
		host.Loop.Defer(env.PhaseBatch, host.closeBatchesFunc)
	}
}

// expediteStep returns the urgency of a Prepare or Decide, both of which a client waits for. A rare Prepare gets its own entry,
// so that its answer usually finds the write still in the home shard's batch. Other steps close all batches at the next tick.
func (host *Host) expediteStep(isPrepare bool) Urgency {
	if isPrepare && host.prepareRate.RecordStep(host.Loop.GetCycleTime()) {
		return DueNow
	}
	host.Loop.ExpediteBatch()
	return DueWithBatch
}

// FindBatchedWrite returns the cross-shard write id if the leader has accepted it, and has not made its entry. Otherwise it returns nil.
func (replica *Replica) FindBatchedWrite(id tombstone.RequestID) *pb.WriteRequest {
	if leadership := replica.leadership; leadership != nil && leadership.proposer.unapplied.containsID(id) {
		for index := range leadership.proposer.batched {
			if batched := &leadership.proposer.batched[index]; batched.isCrossShard && batched.id == id {
				return batched.write
			}
		}
	}
	return nil
}

// findDecidedWrite returns the write of decide, which may be nil, if that is pending or batched. It refuses a Decide whose write is
// in an unapplied entry: the shard may refuse that write, and a retry with other parts could then precede the Decide.
func (replica *Replica) findDecidedWrite(decide *shardpb.Decide) (*pb.WriteRequest, *pb.Error) {
	if decide == nil {
		return nil, nil
	}
	id := shardpb.ConvertRequestID(decide.Id)
	write := cmp.Or(replica.state.FindPending(id).GetRequest(), replica.FindBatchedWrite(id))
	if write == nil && replica.leadership.proposer.unapplied.containsID(id) {
		return nil, replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has yet to apply the write with sequence %d", id.Sequence)
	}
	return write, nil
}

// expediteResolutions ends the wait of the batched commands, because one may resolve a part that blocks a read.
func (replica *Replica) expediteResolutions() {
	if leadership := replica.leadership; leadership != nil && leadership.proposer.hasResolution {
		replica.closeBatch()
	}
}

// startNextBatch moves the batch to fullBatches.
func (proposer *proposer) startNextBatch() {
	proposer.fullBatches = append(proposer.fullBatches, fullBatch{proposer.batch, proposer.batched})
	proposer.batch, proposer.batched = shard.EntryBuilder{}, nil
}

// closeBatch makes the batched commands an entry in this cycle.
func (replica *Replica) closeBatch() {
	if leadership := replica.leadership; leadership != nil {
		leadership.proposer.isBatchDue = leadership.proposer.hasCommands()
	}
	replica.markChanged()
}

// proposeBatch turns the batched commands into an entry.
func (proposer *proposer) proposeBatch() {
	replica := proposer.replica
	switch {
	case !proposer.hasProposal():
	case !replica.host.Clock.HasReference():
		replica.host.Loop.Schedule(tickInterval, replica.markChanged)
	default:
		proposer.logClockOffset()
		for index := range proposer.fullBatches {
			full := &proposer.fullBatches[index]
			proposer.proposeEntry(proposer.stampBatch(&full.builder, full.proposals))
		}
		decisions := proposer.decisions
		proposer.fullBatches, proposer.decisions = nil, nil
		proposer.isBatchDue, proposer.isDueAtTick, proposer.hasResolution = false, false, false
		if proposer.hasProposal() {
			proposer.proposeEntry(proposer.finishEntry())
		}
		for index := range decisions {
			proposer.proposeEntry(proposer.stampBatch(&decisions[index].builder, decisions[index].proposals))
		}
	}
}

func (proposer *proposer) hasCommands() bool {
	return len(proposer.batched)+len(proposer.fullBatches)+len(proposer.decisions) > 0
}

func (proposer *proposer) hasProposal() bool {
	return proposer.replica.raft.GetTransferTarget() == 0 && (proposer.hasCommands() || proposer.needsTimestamp())
}

func (proposer *proposer) needsTimestamp() bool {
	return max(proposer.requestedTimestamp, proposer.readTimestamp) > proposer.replica.highestLogTimestamp
}

// finishEntry returns the batch as an entry's data, and starts the next batch.
func (proposer *proposer) finishEntry() []byte {
	proposals := proposer.batched
	if len(proposals) > 0 {
		proposer.batched, proposer.spareProposals, proposer.isBatchDue = slices.Grow(proposer.spareProposals, len(proposals)), nil, false
	}
	return proposer.stampBatch(&proposer.batch, proposals)
}

// stampBatch stamps the commands of builder, registers their proposals and returns the entry's data.
func (proposer *proposer) stampBatch(builder *shard.EntryBuilder, proposals []proposal) []byte {
	replica := proposer.replica
	host := replica.host
	count, lowest := len(proposals), max(replica.highestLogTimestamp+1, proposer.requestedTimestamp, proposer.readTimestamp)
	if count > 0 || proposer.requestedTimestamp > replica.highestLogTimestamp || !replica.leadership.isReady {
		lowest = max(lowest, host.Clock.GetTimestamp(), host.GetFloor()+1, proposer.afterTimestamp+1)
	}
	first := builder.ChooseFirstTimestamp(lowest)
	replica.highestLogTimestamp = first + hlc.Timestamp(max(count, 1)-1)
	host.Clock.Observe(replica.highestLogTimestamp)
	for index := range proposals {
		if onStamp := proposals[index].onStamp; onStamp != nil {
			onStamp(first + hlc.Timestamp(index))
		}
	}
	host.stats.ProposedEntries++
	host.stats.ProposedCommands += uint64(count)
	if count > 0 {
		proposer.proposed = append(proposer.proposed, proposedEntry{
			firstTimestamp: first, proposals: proposals, byteCount: builder.GetSize(), proposalTime: host.Loop.GetMonotonicTime(),
		})
	}
	return builder.Finish(first)
}

// proposeEntry appends data to the log of a leader that is not transferring its leadership.
func (proposer *proposer) proposeEntry(data []byte) {
	replica := proposer.replica
	replica.raft.Propose(data)
	replica.host.hedger.recordProposal(replica.leadership)
	replica.host.catchUp.RecordProposal(len(data) + raft.EntryOverheadBytes)
	for _, follower := range replica.leadership.followers {
		follower.batch.AddEntry(len(data))
	}
	replica.markChanged()
}
