package repair

import (
	"fmt"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
)

// ReserveUnloggedChildren adds the reservations that releases before format version 3 did not write. It runs before machines are opened.
//
// A child without a log group has neither voted nor acknowledged, if its intact parent created it. A snapshot can also have created it,
// on an old disk that has forgotten its votes. But no snapshot skips a split that is both pending and in the receiver's log.
// The parent's stored record precedes the split, because the log would have the child's group before a later one.
func (manager *Manager) ReserveUnloggedChildren(machines []*shard.Machine) error {
	groups, isUnchanged := map[raftlog.GroupKey]*raftlog.Group{}, map[raftlog.GroupKey]bool{}
	for _, group := range manager.log.ListUnopenedGroups() {
		groups[group.GetKey()] = group
	}
	for _, machine := range machines {
		isUnchanged[manager.GetGroupKey(machine)] = machine.GetState().AppliedIndex == shard.InitialIndex
	}
	for _, parent := range machines {
		key := manager.GetGroupKey(parent)
		group := groups[key]
		if group == nil || !group.GetHardState().IsVerified || !manager.Loss.IsComplete(key.ShardID) {
			continue
		}
		childIDs, err := listLoggedChildren(group, parent.GetState())
		if err != nil {
			return fmt.Errorf("read the splits in the log of shard %d: %w", key.ShardID, err)
		}
		for _, id := range childIDs {
			if child := (raftlog.GroupKey{ShardID: identity.ShardID(id), ReplicaID: key.ReplicaID}); isUnchanged[child] {
				manager.log.ReserveGroup(child, group.GetHardState().RejoinTimestamp)
			}
		}
	}
	return nil
}

// listLoggedChildren returns the shard IDs of the pending splits of state whose entries group holds.
func listLoggedChildren(group *raftlog.Group, state *shard.State) (childIDs []uint64, _ error) {
	for _, pending := range state.PendingSplits {
		if pending.Index <= group.GetBaseIndex() || group.GetTerm(pending.Index) != pending.Term {
			continue
		}
		entries, err := group.GetEntries(pending.Index, pending.Index+1, 0)
		if err != nil {
			return nil, err
		}
		_, commands, err := shard.DecodeEntry(entries[0])
		if err != nil {
			return nil, err
		}
		for _, command := range commands {
			childIDs = append(childIDs, command.GetSplit().GetShardIds()...)
		}
	}
	return childIDs, nil
}
