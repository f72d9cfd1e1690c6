package recovery

import (
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/routing"
)

// HasMemberQuorum reports whether the members of plan are a quorum of descriptor.
func HasMemberQuorum(plan *Plan, descriptor *pb.ShardDescriptor) bool {
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool { return plan.FindMember(id.GetNode()) != nil })
}

// checkQuorumOrLoss refuses a shard without a quorum, unless it is a data shard whose missing voters are all destroyed.
// Any other missing voter may have the only copy of acknowledged writes, and could never join the successor.
func checkQuorumOrLoss(plan *Plan, descriptor *pb.ShardDescriptor, isDestroyed func(identity.NodeID) bool) error {
	if HasMemberQuorum(plan, descriptor) {
		return nil
	}
	var missingIDs []identity.NodeID
	for _, member := range descriptor.Replicas {
		if member.IsVoter() && plan.FindMember(member.GetNode()) == nil {
			missingIDs = append(missingIDs, member.GetNode())
		}
	}
	err := fmt.Errorf("%w: shard %d has no quorum without nodes %v; start them", ErrNoQuorum, descriptor.Id, missingIDs)
	switch {
	case isSystem(descriptor):
		return err
	case len(missingIDs) == 0 || len(slices.DeleteFunc(missingIDs, isDestroyed)) > 0:
		return fmt.Errorf("%w, or name them in --destroyed-nodes if their disks no longer exist, which leaves that shard unavailable for good", err)
	}
	return nil
}

// markLostShards removes the source of each of shards that has lost its majority, because that log may lack acknowledged writes.
func markLostShards(plan *Plan, shards []*recoverypb.ShardPlan, newest *routing.Cache, isDestroyed func(identity.NodeID) bool) error {
	for index, planned := range shards {
		descriptor := planned.Shard
		for _, route := range newest.List(descriptor.GetKeySpan()) {
			switch latest := route.Shard; {
			case HasMemberQuorum(plan, latest):
			case latest.Id == descriptor.Id && latest.GetKeySpan().Equal(descriptor.GetKeySpan()):
				descriptor = latest
			case HasMemberQuorum(plan, descriptor):
				return fmt.Errorf("%w: shard %d has no quorum, and an outdated log of shard %d would serve its keys", ErrNoQuorum, latest.Id, descriptor.Id)
			}
		}
		if err := checkQuorumOrLoss(plan, descriptor, isDestroyed); err != nil {
			return err
		}
		if !HasMemberQuorum(plan, descriptor) {
			shards[index] = &recoverypb.ShardPlan{Shard: descriptor}
		}
	}
	return nil
}
