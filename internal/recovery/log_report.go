package recovery

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// DescribeLog reads the entries of group after state, which is empty for a replica without usable tables. It blocks on I/O.
// hasResult, unless it is nil, reports whether state has already answered a write.
func DescribeLog(group *raftlog.Group, state *shard.State, hasResult func(*pb.WriteRequest) bool) (*Log, error) {
	const readBytes = 1 << 20
	key := group.GetKey()
	log := &Log{
		ShardId: uint64(key.ShardID), ReplicaId: uint64(key.ReplicaID), IsUsable: state.Descriptor != nil, Shard: state.Descriptor,
		CommitIndex: max(group.GetHardState().Commit, state.AppliedIndex), LastIndex: group.GetLastIndex(),
	}
	for index := group.GetBaseIndex(); index <= log.LastIndex; index++ {
		if term := group.GetTerm(index); index == group.GetBaseIndex() || term != group.GetTerm(index-1) {
			log.TermStarts = append(log.TermStarts, &recoverypb.Position{Term: term, Index: index})
		}
	}
	tracker := newPurgeTracker(state)
	tracker.hasResult = hasResult
	for index := max(state.AppliedIndex, group.GetBaseIndex()) + 1; index <= log.LastIndex; {
		entries, err := group.GetEntries(index, log.LastIndex+1, readBytes)
		if err != nil {
			return nil, fmt.Errorf("read entry %d of shard %d: %w", index, key.ShardID, err)
		}
		for _, entry := range entries {
			header, commands, err := shard.DecodeEntry(entry)
			if err != nil {
				return nil, fmt.Errorf("shard %d: %w", key.ShardID, err)
			}
			if header.ChangesDescriptor {
				log.Changes = append(log.Changes, &recoverypb.Change{
					Index: entry.Index, Command: commands[0], Contents: tracker.getContents(),
				})
			}
			tracker.observeEntry(commands, uint64(header.LastTimestamp), entry.Index <= log.CommitIndex)
		}
		index += uint64(len(entries))
	}
	log.Contents = tracker.getContents()
	return log, nil
}

// purgeTracker follows the purges of a log without applying it. It may count a refused part as prepared.
type purgeTracker struct {
	span keyspan.Span
	// isSpanKnown is false for a log without a checkpoint. span then includes the shard's keys.
	isSpanKnown                          bool
	highestTimestamp, committedTimestamp uint64
	// freezeTimestamp is zero unless the shard is frozen. Above it, the target of the merge may have applied purges of its keys.
	freezeTimestamp uint64
	// finished has the writes with a Finish, which follows the resolution of all their parts.
	prepared, pending, finished map[string]bool
	homeKeys                    map[string][]byte
	uncommitted                 []string
	undoneIDs                   shard.UndonePurgeIDs
	systemWrites                *systemWriteTracker
	// rejoinTimestamp is that of the last Rejoin of all replicas.
	rejoinTimestamp hlc.Timestamp
	logGaps         shard.LogGaps
	// hasResult may be nil.
	hasResult func(*pb.WriteRequest) bool
}

func newPurgeTracker(state *shard.State) *purgeTracker {
	tracker := &purgeTracker{
		span: state.Descriptor.GetKeySpan(), highestTimestamp: uint64(state.HighestTimestamp), committedTimestamp: uint64(state.HighestTimestamp),
		prepared: map[string]bool{}, pending: map[string]bool{}, finished: map[string]bool{}, undoneIDs: state.UndonePurgeIDs,
		freezeTimestamp: state.Merge.GetFreezeTimestamp(), isSpanKnown: state.Descriptor != nil, systemWrites: newSystemWriteTracker(state),
		rejoinTimestamp: state.Rejoins.GetTimestamp(0), homeKeys: map[string][]byte{},
		logGaps: state.ListKnownGaps().RemoveSpansThrough(hlc.MaxTimestamp), // A plan can outlast the purge of a bound.
	}
	for _, prepared := range state.Prepared {
		tracker.observePrepare(prepared.Part)
	}
	for _, pending := range state.Pending {
		suffix := shardpb.GetIDSuffix(pending.Request.Id)
		if tracker.homeKeys[suffix] = pending.Request.GetHomeKey(); pending.CommitTimestamp != 0 {
			tracker.pending[suffix] = true
		}
	}
	return tracker
}

// observePrepare records part if it deletes anything.
func (tracker *purgeTracker) observePrepare(part *pb.WriteRequest) {
	if shardpb.HasDeletes(part) {
		tracker.prepared[shardpb.GetIDSuffix(part.Id)] = true
	}
}

func (tracker *purgeTracker) observeResolve(resolve *shardpb.Resolve) {
	suffix := shardpb.GetIDSuffix(resolve.GetId())
	if tracker.prepared[suffix] && resolve.GetCommitTimestamp() != 0 {
		tracker.uncommitted, tracker.logGaps = append(tracker.uncommitted, suffix), tracker.logGaps.ResolvePurge(suffix)
	}
	delete(tracker.prepared, suffix)
}

func (tracker *purgeTracker) observeEntry(commands []*shardpb.Command, timestamp uint64, isCommitted bool) {
	if uint64(tracker.rejoinTimestamp) == tracker.highestTimestamp {
		firstTimestamp := hlc.Timestamp(timestamp - uint64(max(len(commands), 1)-1))
		tracker.logGaps = tracker.logGaps.AddGap(tracker.rejoinTimestamp, firstTimestamp, tracker.listUnfinished(tracker.prepared))
	}
	commands = slices.Clone(commands)
	for index, command := range commands {
		if write := command.GetWrite(); write != nil && tracker.hasResult != nil && tracker.hasResult(write) {
			commands[index] = new(shardpb.Command) // The retry has no effect, so no decision follows it.
			continue
		}
		tracker.observeCommand(command, hlc.Timestamp(timestamp-uint64(len(commands)-1-index)))
		tracker.observeMergeStep(command.GetMergeStep(), timestamp)
	}
	tracker.systemWrites.observeEntry(commands, timestamp, isCommitted)
	tracker.highestTimestamp = max(tracker.highestTimestamp, timestamp)
	if isCommitted {
		tracker.committedTimestamp, tracker.uncommitted = tracker.highestTimestamp, nil
	}
}

func (tracker *purgeTracker) observeCommand(command *shardpb.Command, timestamp hlc.Timestamp) {
	switch kind := command.Kind.(type) {
	case *shardpb.Command_Write:
		tracker.observeWrite(kind.Write, timestamp)
	case *shardpb.Command_Prepare:
		tracker.observePrepare(kind.Prepare.GetPart())
	case *shardpb.Command_Resolve:
		tracker.observeResolve(kind.Resolve)
	case *shardpb.Command_Order:
		if span := kind.Order.GetParticipantSpan(); span != nil && span.GetKeySpan().ContainsSpan(tracker.span) {
			tracker.observeResolve(kind.Order.Resolve)
		}
	case *shardpb.Command_Decide:
		if suffix := shardpb.GetIDSuffix(kind.Decide.GetId()); kind.Decide.Commit {
			tracker.pending[suffix], tracker.uncommitted = true, append(tracker.uncommitted, suffix)
		}
	case *shardpb.Command_Finish:
		suffix := shardpb.GetIDSuffix(kind.Finish.GetId())
		tracker.finished[suffix], tracker.logGaps = true, tracker.logGaps.ResolvePurge(suffix)
	case *shardpb.Command_Rejoin:
		if kind.Rejoin.GetReplicaId() == 0 {
			tracker.rejoinTimestamp = timestamp
		}
	case *shardpb.Command_Restore:
		if kind.Restore.GetStep() == shardpb.Restore_STEP_OPEN && kind.Restore.Timestamp != 0 {
			tracker.logGaps = tracker.logGaps.RemoveGapsThrough(hlc.Timestamp(kind.Restore.AfterTimestamp))
		}
	case *shardpb.Command_SetClusterVersion:
		tracker.logGaps = tracker.logGaps.MergeGaps(kind.SetClusterVersion.GetLogGaps())
	case *shardpb.Command_Load:
		tracker.undoneIDs = tracker.undoneIDs.AddIDs(kind.Load.GetUndonePurgeIds())
	case *shardpb.Command_Split:
		if keys := kind.Split.Keys; len(keys) > 0 && tracker.span.ContainsKey(keys[0]) {
			tracker.span.End = keys[0]
		}
	}
}

// observeWrite counts a purge as applied only if its own entry applies it. Any other needs a Decide, and has that command's
// timestamp unless it is verified. The timestamp of the log's end says nothing about a verified one, so it counts as prepared.
func (tracker *purgeTracker) observeWrite(write *pb.WriteRequest, timestamp hlc.Timestamp) {
	if !write.IsPurge() || !tracker.span.ContainsKey(write.GetHomeKey()) {
		return
	}
	tracker.homeKeys[shardpb.GetIDSuffix(write.Id)] = write.GetHomeKey()
	home := shard.State{Descriptor: &pb.ShardDescriptor{Start: tracker.span.Start, End: tracker.span.End}}
	switch {
	case tracker.isSpanKnown && home.ContainsWriteAt(write, timestamp):
		tracker.uncommitted = append(tracker.uncommitted, shardpb.GetIDSuffix(write.Id))
	case shard.NeedsVerification(write):
		tracker.observePrepare(write)
	}
}

func (tracker *purgeTracker) listUnfinished(purges map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(purges)), func(suffix string) bool { return tracker.finished[suffix] })
}

func (tracker *purgeTracker) getContents() *recoverypb.Contents {
	contents := &recoverypb.Contents{
		HighestTimestamp: tracker.highestTimestamp, LogGaps: tracker.logGaps,
		PreparedPurges: tracker.listUnfinished(tracker.prepared), PendingPurges: tracker.listUnfinished(tracker.pending),
		CommittedTimestamp: tracker.getKeptTimestamp(), UncommittedPurges: slices.Clone(tracker.uncommitted),
		UndonePurgeIds: tracker.undoneIDs, HomeKeys: map[string][]byte{},
	}
	for _, suffix := range contents.PendingPurges {
		if key, isKnown := tracker.homeKeys[suffix]; isKnown {
			contents.HomeKeys[suffix] = key
		}
	}
	tracker.systemWrites.describeWrites(contents)
	return contents
}
