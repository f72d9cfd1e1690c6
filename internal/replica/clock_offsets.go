package replica

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// ClockOffsetLease is the clock offset that a leader has logged last, in the node's monotonic time. The zero value has expired.
type ClockOffsetLease struct{ Offset, EndTime time.Duration }

// SetClockOffsetSource sets the function that a leader calls before it logs writes. That returns nil if the directory or lease
// covers the node's clock. Otherwise it renews lease, and returns the offset to log.
func (host *Host) SetClockOffsetSource(renewLease func(lease *ClockOffsetLease) *shardpb.ClockOffset) {
	host.renewClockOffsetLease = renewLease
}

// logClockOffset logs an entry that dates the batched writes, unless the directory can. Retention would otherwise misjudge
// their age after the process has ended. journal/clock-history.md has the design. Only the simulation's old releases write below its gate.
func (proposer *proposer) logClockOffset() {
	replica := proposer.replica
	host, isWrite := replica.host, func(next proposal) bool { return next.write != nil || next.isCrossShard }
	if host.renewClockOffsetLease == nil || replica.shardID.IsSystem() || !version.LoggedClockOffsets.IsEnabled(replica.state.ClusterVersion) ||
		len(proposer.fullBatches) == 0 && !slices.ContainsFunc(proposer.batched, isWrite) {
		return
	}
	offset := host.renewClockOffsetLease(&proposer.clockOffsetLease)
	if offset == nil {
		return
	}
	var builder shard.EntryBuilder
	builder.AddCommand(newClockOffsetCommand(&shardpb.ChangeClockOffsets{Added: []*shardpb.ClockOffset{offset}}))
	host.proposalBytes += builder.GetSize()
	proposer.proposeEntry(proposer.stampBatch(&builder, []proposal{{done: func(result shard.Result) {
		if result.Error != nil { // The shard is frozen.
			proposer.clockOffsetLease = ClockOffsetLease{}
		}
	}}}))
}

// RemoveClockOffsets proposes the removal of offsets that the directory has stored. It does nothing unless the replica leads.
func (replica *Replica) RemoveClockOffsets(offsets []*shardpb.ClockOffset) {
	if replica.leadership != nil {
		replica.Propose(newClockOffsetCommand(&shardpb.ChangeClockOffsets{Removed: offsets}), func(shard.Result) {})
	}
}

func newClockOffsetCommand(change *shardpb.ChangeClockOffsets) *shardpb.Command {
	return &shardpb.Command{Kind: &shardpb.Command_ChangeClockOffsets{ChangeClockOffsets: change}}
}
