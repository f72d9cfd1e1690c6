package recovery

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard"
)

// source is the log from which the successor can continue a shard.
type source struct {
	plan     *recoverypb.ShardPlan
	contents *recoverypb.Contents
	// generation is the highest that the predecessor is known to have committed. It orders overlapping shards.
	generation uint64
}

// projection is a log's outcome once all of its entries are applied.
type projection struct {
	descriptor *pb.ShardDescriptor
	// committedGeneration is that after the last change up to the log's commit index, or zero.
	committedGeneration uint64
	// children are the empty logs of the shards that its splits create.
	children []*Log
}

func projectChanges(descriptor *pb.ShardDescriptor, changes []*recoverypb.Change, commitIndex uint64) projection {
	projected := projection{descriptor: descriptor}
	for _, change := range changes {
		parts := shard.ProjectChange(projected.descriptor, change.Command)
		projectLineage(projected.descriptor, change, parts)
		if projected.descriptor = parts[0]; change.Index <= commitIndex {
			projected.committedGeneration = parts[0].Generation
		}
		for _, child := range parts[1:] {
			projected.children = append(projected.children, &Log{
				ShardId: child.Id, IsUsable: true, Shard: child, TermStarts: []*recoverypb.Position{initialEntry},
				CommitIndex: shard.InitialIndex, LastIndex: shard.InitialIndex,
				Contents: change.Contents,
			})
		}
	}
	return projected
}

var initialEntry = &recoverypb.Position{Term: shard.InitialTerm, Index: shard.InitialIndex}

func getLoggedDescriptor(log *Log) *pb.ShardDescriptor {
	return projectChanges(log.Shard, log.Changes, 0).descriptor
}

// findMember returns the replica of descriptor that has log, or nil.
func findMember(descriptor *pb.ShardDescriptor, log *Log) *pb.ReplicaDescriptor {
	if member := descriptor.FindReplica(log.GetNode()); member.GetId() == log.ReplicaId {
		return member
	}
	return nil
}

// hasCommitOf reports whether log or its checkpoint has the entries that other knows to be committed.
func hasCommitOf(log, other *Log) bool {
	commit, base := other.GetPosition(other.CommitIndex), log.TermStarts[0]
	return commit.Index < base.Index && commit.Term <= base.Term || commit.Compare(log.GetPosition(commit.Index)) == 0
}

func compareLogEnds(left, right *Log) int { return left.GetLastEntry().Compare(right.GetLastEntry()) }

// selectNewestLog returns the newest of logs that has every entry which one of them knows to be committed. The newest of
// all can lack one, if the quorum that committed it in a later term is gone.
func selectNewestLog(logs []*Log) *Log {
	newest := slices.MaxFunc(logs, func(left, right *Log) int { return cmp.Compare(left.CommitIndex, right.CommitIndex) })
	mostCommitted := newest
	for _, log := range logs {
		if compareLogEnds(log, newest) > 0 && hasCommitOf(log, mostCommitted) {
			newest = log
		}
	}
	return newest
}

// sourceSelector finds the source of each shard.
type sourceSelector struct {
	logsByShard map[uint64][]*Log
	logsByNode  map[identity.NodeID][]*Log
	// isSplitOff has the shards whose source is a split in another log.
	isSplitOff map[uint64]bool
	sources    []*source
	// descriptors are those of listDescriptors.
	descriptors []*pb.ShardDescriptor
}

// selectSources returns a source for each shard that has a usable voter, or that the split in another source creates.
// Their spans may overlap, and may leave gaps.
func selectSources(logs []*Log, descriptors []*pb.ShardDescriptor) []*source {
	selector := sourceSelector{isSplitOff: map[uint64]bool{}, logsByShard: map[uint64][]*Log{}, logsByNode: map[identity.NodeID][]*Log{}}
	selector.descriptors = descriptors
	for _, log := range logs {
		selector.logsByShard[log.ShardId] = append(selector.logsByShard[log.ShardId], log)
		selector.logsByNode[log.GetNode()] = append(selector.logsByNode[log.GetNode()], log)
	}
	for _, shardID := range slices.Sorted(maps.Keys(selector.logsByShard)) {
		if voters := selector.listUsableVoters(shardID); len(voters) > 0 {
			newest := selectNewestLog(voters)
			commitIndex := slices.MaxFunc(voters, func(left, right *Log) int { return cmp.Compare(left.CommitIndex, right.CommitIndex) }).CommitIndex
			selector.addSource(newest, newest.Shard.Generation, commitIndex)
		}
	}
	return selector.sources
}

// listUsableVoters omits the learners and the removed replicas, which could win no election.
func (selector *sourceSelector) listUsableVoters(shardID uint64) (voters []*Log) {
	for _, log := range selector.logsByShard[shardID] {
		if !log.IsUsable {
			continue
		}
		if offset := findDisprovedFinish(log, log.Shard, selector.descriptors); offset >= 0 {
			log = cutBeforeChange(log, offset)
		}
		log = cutBeforeRemoval(log)
		if findMember(getLoggedDescriptor(log), log).IsVoter() {
			voters = append(voters, log)
		}
	}
	return voters
}

// cutBeforeRemoval returns log without an uncommitted removal of its own replica, and the entries after that. The old voters
// alone commit the start of a joint configuration, so the outgoing one may have the last copy of earlier entries.
func cutBeforeRemoval(log *Log) *Log {
	for offset, change := range log.Changes {
		if change.Index > log.CommitIndex && findMember(projectChanges(log.Shard, log.Changes[:offset+1], 0).descriptor, log) == nil {
			return cutBeforeChange(log, offset)
		}
	}
	return log
}

func cutBeforeChange(log *Log, offset int) *Log {
	cut, change := proto.CloneOf(log), log.Changes[offset]
	cut.LastIndex, cut.Changes, cut.Contents = change.Index-1, log.Changes[:offset], change.Contents
	return cut
}

func (selector *sourceSelector) addSource(usable *Log, generation, commitIndex uint64) {
	plan := &recoverypb.ShardPlan{UsableEntry: usable.GetLastEntry(), LastEntry: usable.GetLastEntry()}
	changes, contents := usable.Changes, usable.Contents
	if extension := selector.findExtension(usable); extension != nil {
		plan.LastEntry, plan.KeptLogReplicaId = extension.GetLastEntry(), extension.ReplicaId
		commitIndex = max(commitIndex, extension.CommitIndex)
		changes = slices.Concat(changes, slices.DeleteFunc(slices.Clone(extension.Changes),
			func(change *recoverypb.Change) bool { return change.Index <= usable.LastIndex }))
		contents = extendContents(contents, extension.Contents)
	}
	projected := projectChanges(usable.Shard, changes, commitIndex)
	plan.Shard, generation = projected.descriptor, max(generation, projected.committedGeneration, projected.descriptor.MergeGeneration)
	children := projected.children
	for _, child := range children {
		if !slices.ContainsFunc(usable.Changes, func(change *recoverypb.Change) bool { return change.Contents == child.Contents }) {
			child.Contents = extendContents(usable.Contents, child.Contents)
		}
	}
	for _, log := range selector.logsByShard[usable.ShardId] {
		if log.ReplicaId == usable.ReplicaId { // Its node discards what follows UsableEntry.
			log = usable
		}
		if log.IsUsable && findMember(plan.Shard, log) != nil && compareLogEnds(log, usable) <= 0 && hasCommitOf(usable, log) {
			plan.KeptReplicaIds = append(plan.KeptReplicaIds, log.ReplicaId)
			children = append(children, listUnappliedChildren(log, usable, selector.logsByShard)...)
		}
	}
	selector.sources = append(selector.sources, &source{plan, contents, generation})
	for _, child := range children {
		if !selector.isSplitOff[child.ShardId] && len(selector.listUsableVoters(child.ShardId)) == 0 {
			selector.isSplitOff[child.ShardId] = true
			selector.addSource(child, min(generation, child.Shard.Generation), shard.InitialIndex)
		}
	}
}

// listUnappliedChildren returns the shards that kept creates as it catches up with source. They may be the only usable copies.
// A split is in the history of source if the logs match at or after it, or if its child has existed: each proposal has its own IDs.
func listUnappliedChildren(kept, source *Log, logsByShard map[uint64][]*Log) []*Log {
	count := 0
	for offset, change := range kept.Changes {
		index := max(change.Index, source.TermStarts[0].Index)
		hasExisted := slices.ContainsFunc(change.Command.GetSplit().GetShardIds(), func(id uint64) bool { return len(logsByShard[id]) > 0 })
		if hasExisted || index <= kept.LastIndex && kept.GetPosition(index).Compare(source.GetPosition(index)) == 0 {
			count = offset + 1
		}
	}
	return slices.DeleteFunc(projectChanges(kept.Shard, kept.Changes[:count], 0).children, func(child *Log) bool {
		return isOverlapping(child.Shard, source.Shard) // source has not applied this split, so its own log decides.
	})
}

// extendContents adds what a log without a checkpoint has to the contents of the log that it continues.
func extendContents(usable, extension *recoverypb.Contents) *recoverypb.Contents {
	return &recoverypb.Contents{
		CommittedTimestamp: max(usable.CommittedTimestamp, extension.CommittedTimestamp), PendingPurges: extension.PendingPurges,
		UncommittedPurges: slices.Concat(usable.UncommittedPurges, extension.UncommittedPurges),
		PreparedPurges:    slices.Concat(usable.PreparedPurges, extension.PreparedPurges),
		UndonePurgeIds:    shard.UndonePurgeIDs(usable.UndonePurgeIds).AddIDs(extension.UndonePurgeIds),
		ResolvedTimestamp: usable.ResolvedTimestamp, HighestCutoff: max(usable.HighestCutoff, extension.HighestCutoff),
		LogGaps: shard.LogGaps(usable.LogGaps).MergeGaps(extension.LogGaps), HomeKeys: extension.HomeKeys,
	}
}

// findExtension returns the newest log without usable tables that continues usable, or nil. Its node must be able to install
// a snapshot of usable, and its entries must not remove a replica that would send that snapshot.
func (selector *sourceSelector) findExtension(usable *Log) *Log {
	descriptor := getLoggedDescriptor(usable)
	blocksSnapshot := func(other *Log) bool {
		return other.IsUsable && other.ShardId != usable.ShardId && isOverlapping(other.Shard, descriptor)
	}
	changesReplicas := func(change *recoverypb.Change) bool {
		return change.Index > usable.LastIndex && change.Command.GetChangeReplicas() != nil
	}
	extensions := slices.DeleteFunc(slices.Clone(selector.logsByShard[usable.ShardId]), func(log *Log) bool {
		return log.IsUsable || log.LastIndex <= usable.LastIndex || log.GetPosition(usable.LastIndex).Compare(usable.GetLastEntry()) != 0 ||
			!findMember(descriptor, log).IsVoter() || slices.ContainsFunc(log.Changes, changesReplicas) ||
			slices.ContainsFunc(selector.logsByNode[log.GetNode()], blocksSnapshot) ||
			findDisprovedFinish(log, descriptor, selector.descriptors) >= 0
	})
	if len(extensions) == 0 {
		return nil
	}
	return selectNewestLog(extensions)
}

func isSystem(descriptor *pb.ShardDescriptor) bool { return descriptor.GetShardID().IsSystem() }

// isOverlapping reports whether two shards have a key in common. The system shards have a key space of their own.
func isOverlapping(left, right *pb.ShardDescriptor) bool {
	return isSystem(left) == isSystem(right) && left.GetKeySpan().Overlaps(right.GetKeySpan())
}
