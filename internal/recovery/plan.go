// Package recovery founds a successor of a cluster whose shards cannot elect leaders, because voters are gone or have lost data.
//
// The successor has a new cluster ID, so no disk outside its plan can join it, and no two histories share an identity:
//
//  1. Every reachable node freezes durably, and reports its logs (node_state.go, log_report.go).
//  2. MakePlan selects one log for each key (source.go).
//  3. The members store the plan, discard the other replicas, and restart in the successor (operator.go).
//
// docs/internals/architecture.md has the rules of the first elections, and journal/recovery-successors.md the reasons.
package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

type (
	// Request is one step of the command on one node.
	Request = recoverypb.Request
	// Report describes a node and its files.
	Report = recoverypb.Report
	// Log describes one replica.
	Log = recoverypb.Log
	// Plan founds a successor.
	Plan = recoverypb.Plan
)

// ErrNoQuorum matches the refusal of a plan whose members are no quorum of a shard.
var ErrNoQuorum = errors.New("recovery cannot replace a lost majority")

// MakePlan returns the plan of a successor whose members gave reports, which are of one cluster. It is a pure function,
// and does not depend on their order. A data shard without a quorum stays unavailable if its missing voters are among destroyedIDs.
func MakePlan(reports []*Report, successorID uint64, destroyedIDs ...identity.NodeID) (*Plan, error) {
	reports = slices.SortedFunc(slices.Values(reports), func(left, right *Report) int { return cmp.Compare(left.NodeId, right.NodeId) })
	plan := &Plan{SuccessorId: successorID}
	var logs []*Log
	known := listRoutes(reports)
	for _, report := range reports {
		// A node reports FirstClusterVersion or zero after an earlier recovery, and this release at least the baseline's.
		if actual := report.ClusterVersion; actual > version.FirstClusterVersion && actual < version.BaselineClusterVersion {
			return nil, fmt.Errorf("%s runs an earlier release at cluster version %d, below %d; start every node with this release first",
				report.Address, actual, version.BaselineClusterVersion)
		}
		if other := plan.FindMember(identity.NodeID(report.NodeId)); other != nil {
			return nil, fmt.Errorf("%s and %s both run as node %d; stop the one with the older disk", other.Address, report.Address, report.NodeId)
		}
		plan.PredecessorId = report.GetClusterID()
		plan.Members = append(plan.Members,
			&recoverypb.Member{NodeId: report.NodeId, FreezeToken: report.FreezeToken, Address: report.Address, HasLostData: report.HasLostData})
		plan.NextNodeId, plan.NextShardId = max(plan.NextNodeId, report.NextNodeId, report.NodeId+1), max(plan.NextShardId, report.NextShardId)
		logs = append(logs, report.Logs...)
	}
	for _, log := range logs {
		plan.StartTimestamp = max(plan.StartTimestamp, log.Contents.GetHighestTimestamp()+1)
		plan.NextShardId = max(plan.NextShardId, identity.ShardID(log.ShardId).GetSerialNumber()+1)
		if log.Shard != nil {
			known = append(known, log.Shard)
		}
	}
	for _, descriptor := range known {
		reserveIDs(plan, descriptor)
	}
	// A successor has one history, which generations order. Its lineages prove nothing, because a merge keeps only the target's.
	if !slices.ContainsFunc(reports, func(report *Report) bool { return len(report.ClusterIds) > 1 }) {
		var err error
		if logs, known, err = removeReplacedLineages(logs, known); err != nil {
			return nil, err
		}
	}
	sources := selectSources(logs, listDescriptors(logs, known))
	for _, source := range sources {
		reserveIDs(plan, source.plan.Shard)
		known = append(known, source.plan.Shard)
	}
	plan.Roles = selectRoles(reports)
	recordKeptPurges(sources)
	recordUndonePurges(plan, sources)
	recordSystemWrites(plan, sources)
	for _, source := range sources {
		if !isSystem(source.plan.Shard) {
			source.plan.LogGaps = source.contents.LogGaps
		}
	}
	isDestroyed := func(id identity.NodeID) bool {
		return slices.Contains(destroyedIDs, id) || reports[0].Plan.IsExcluded(id)
	}
	for _, plansSystem := range []bool{true, false} {
		if err := planKeySpace(plan, plansSystem, sources, known, isDestroyed); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

func reserveIDs(plan *Plan, descriptor *pb.ShardDescriptor) {
	plan.NextShardId = max(plan.NextShardId, descriptor.GetShardID().GetSerialNumber()+1)
	for _, member := range descriptor.Replicas {
		plan.NextNodeId = max(plan.NextNodeId, uint32(member.GetNode())+1)
	}
}

// recordKeptPurges counts a prepared purge as kept if its home shard will still resolve it. Only the log that keeps the home key
// shows that: in a later one the purge may be finished, and a participant that asks is then told to abort.
func recordKeptPurges(sources []*source) {
	isPending := map[string]bool{}
	for _, source := range sources {
		for _, purge := range source.contents.PendingPurges {
			key, isKnown := source.contents.HomeKeys[purge]
			isPending[purge] = isPending[purge] || !isKnown || !isSystem(source.plan.Shard) && findNewestSource(sources, key) == source
		}
	}
	for _, source := range sources {
		plan, contents := source.plan, source.contents
		plan.KeptThrough, plan.KeptPurges = contents.CommittedTimestamp, slices.Clone(contents.UncommittedPurges)
		for _, purge := range contents.PreparedPurges {
			if isPending[purge] {
				plan.KeptPurges = append(plan.KeptPurges, purge)
			} else {
				plan.UnresolvedPurges = append(plan.UnresolvedPurges, purge)
			}
		}
	}
}

// findNewestSource returns the source of a data shard to which planKeySpace gives key, or nil.
func findNewestSource(sources []*source, key []byte) (newest *source) {
	for _, next := range sources {
		if !isSystem(next.plan.Shard) && next.plan.Shard.GetKeySpan().ContainsKey(key) && (newest == nil || next.generation > newest.generation) {
			newest = next
		}
	}
	return newest
}

// planKeySpace appends the system shards or the data shards to plan. Each key goes to the newest source that has it.
func planKeySpace(plan *Plan, plansSystem bool, sources []*source, known []*pb.ShardDescriptor, isDestroyed func(identity.NodeID) bool) error {
	newest := routing.NewCache()
	for _, descriptor := range known {
		if isSystem(descriptor) == plansSystem {
			newest.Update(&pb.Route{Shard: descriptor})
		}
	}
	// A descriptor that is newer than every source shows who has the shard's later writes.
	for _, route := range newest.List(keyspan.Span{}) {
		if err := checkQuorumOrLoss(plan, route.Shard, isDestroyed); err != nil {
			return err
		}
	}
	sources = slices.DeleteFunc(slices.Clone(sources), func(source *source) bool { return isSystem(source.plan.Shard) != plansSystem })
	slices.SortStableFunc(sources, func(left, right *source) int { return cmp.Compare(right.generation, left.generation) })
	var shards []*recoverypb.ShardPlan
	gaps := btree.NewBTreeG(func(left, right keyspan.Span) bool { return bytes.Compare(left.Start, right.Start) < 0 })
	gaps.Set(keyspan.Span{})
	for _, source := range sources {
		if inside := takeGaps(gaps, source.plan.Shard.GetKeySpan()); len(inside) > 0 {
			shards = append(shards, restrictShard(plan, source.plan, inside)...)
		}
	}
	for _, gap := range gaps.Items() {
		for _, segment := range newest.GetSegments(gap) {
			descriptor := segment.Route.GetShard()
			isPlanned := slices.ContainsFunc(shards, func(planned *recoverypb.ShardPlan) bool { return planned.Shard.Id == descriptor.GetId() })
			isWholeShard := descriptor != nil && !isPlanned && gap.ContainsSpan(segment.Span) && segment.Span.Equal(descriptor.GetKeySpan())
			if !isWholeShard && descriptor.GetMergeGeneration() != 0 {
				descriptor = describeLostSource(plan, descriptor, segment.Span.Intersect(gap))
			} else if !isWholeShard {
				return fmt.Errorf("%w: no node that answers knows the shard of the keys %s", ErrNoQuorum, segment.Span.Intersect(gap))
			}
			shards = append(shards, &recoverypb.ShardPlan{Shard: descriptor})
		}
	}
	slices.SortFunc(shards, func(left, right *recoverypb.ShardPlan) int { return bytes.Compare(left.Shard.Start, right.Shard.Start) })
	if err := markLostShards(plan, shards, newest, isDestroyed); err != nil {
		return err
	}
	plan.Shards = append(plan.Shards, shards...)
	return nil
}

// takeGaps removes the keys of span from gaps, and returns them in order. A shard cannot give up its start key, so it takes none without that.
func takeGaps(gaps *btree.BTreeG[keyspan.Span], span keyspan.Span) (taken []keyspan.Span) {
	var overlapping []keyspan.Span
	gaps.Descend(span, func(first keyspan.Span) bool {
		if first.ContainsKey(span.Start) {
			overlapping = append(overlapping, first)
		}
		return false
	})
	if len(overlapping) == 0 {
		return nil
	}
	gaps.Ascend(span, func(gap keyspan.Span) bool {
		if !gap.ContainsKey(span.Start) && gap.Overlaps(span) {
			overlapping = append(overlapping, gap)
		}
		return gap.Overlaps(span)
	})
	for _, gap := range overlapping {
		gaps.Delete(gap)
		taken = append(taken, gap.Intersect(span))
		for _, outside := range span.ListKeysOutside() {
			if gap.Overlaps(outside) {
				gaps.Set(gap.Intersect(outside))
			}
		}
	}
	return taken
}

// restrictShard limits parent to spans, the first of which has its start key. Newer shards hold its other keys, because
// its log has lost their splits. It returns parent, and a new shard for each further span.
func restrictShard(plan *Plan, parent *recoverypb.ShardPlan, spans []keyspan.Span) []*recoverypb.ShardPlan {
	shards, split := []*recoverypb.ShardPlan{parent}, &shardpb.Split{Generation: parent.Shard.Generation, IsPlanned: true}
	for index, span := range spans {
		if index > 0 {
			childID := parent.Shard.GetShardID().MakeChildID(plan.NextShardId)
			split.Keys, split.ShardIds = append(split.Keys, span.Start), append(split.ShardIds, uint64(childID))
			plan.NextShardId++
		}
		if !bytes.Equal(span.End, parent.Shard.End) {
			split.Keys, split.ShardIds = append(split.Keys, span.End), append(split.ShardIds, 0)
		}
	}
	if len(split.Keys) == 0 {
		return shards
	}
	change := &recoverypb.Change{Command: &shardpb.Command{Kind: &shardpb.Command_Split{Split: split}}}
	projected := projectChanges(parent.Shard, []*recoverypb.Change{change}, 0)
	parent.Shard, parent.Split = projected.descriptor, split
	for _, child := range projected.children {
		shards = append(shards, &recoverypb.ShardPlan{
			Shard: child.Shard, UsableEntry: initialEntry, LastEntry: initialEntry,
			KeptThrough: parent.KeptThrough, UnresolvedPurges: parent.UnresolvedPurges, UndoneEvictionBound: parent.UndoneEvictionBound,
			ResolvedThrough: parent.ResolvedThrough, LogGaps: parent.LogGaps,
		})
	}
	return shards
}

// ValidateRequest returns an error for a request that a node must not store.
func ValidateRequest(request *Request) error {
	plan := request.Plan
	switch {
	case request.Freeze && request.Unfreeze, plan != nil && (request.Freeze || request.Unfreeze):
		return errors.New("expected at most one of freeze, unfreeze and plan")
	case plan == nil:
		return nil
	case plan.PredecessorId != request.ClusterId || plan.SuccessorId == 0 || plan.SuccessorId == plan.PredecessorId:
		return fmt.Errorf("the plan leads from cluster %d to %d, expected a new successor of %d", plan.PredecessorId, plan.SuccessorId, request.ClusterId)
	case len(plan.ListDataShards()) == 0 || plan.Shards[0].Shard.GetShardID() != identity.DirectoryShardID:
		return fmt.Errorf("the plan has %d shards, expected the directory and then at least one data shard", len(plan.Shards))
	}
	return cmp.Or(checkCoverage("system", plan.ListSystemShards()), checkCoverage("data", plan.ListDataShards()))
}

// checkCoverage returns an error unless shards are of one key space, and cover its keys in order.
func checkCoverage(keySpace string, shards []*recoverypb.ShardPlan) error {
	var start []byte
	for index, planned := range shards {
		span := planned.Shard.GetKeySpan()
		isContiguous := !span.IsEmpty() && bytes.Equal(span.Start, start) && span.IsUnbounded() == (index == len(shards)-1)
		if planned.Shard == nil || !isContiguous || isSystem(planned.Shard) != isSystem(shards[0].Shard) {
			return fmt.Errorf("%s shard %d of the plan has the span %s, expected one that continues at %q", keySpace, index, span, start)
		}
		start = span.End
	}
	return nil
}
