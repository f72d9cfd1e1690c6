package merge

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// PlanBoundaryRemoval examines a shard that the node leads, and whose Boundary has a purge. If isDue, the shard's start key should
// now go by a merge, after a split at splitKey unless that is nil. The removal waits for the end of the purge's history, so that
// no purged row is copied.
func (service *Service) PlanBoundaryRemoval(id identity.ShardID, done func(splitKey []byte, isDue bool)) {
	leader := service.Store.FindReplica(id)
	if leader == nil || leader.GetState().Boundary.GetPurgeTimestamp() == 0 {
		done(nil, false)
		return
	}
	state, machine := leader.GetState(), leader.GetMachine()
	keepBoundary := func() {
		step := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_KEEP_BOUNDARY, Id: state.Boundary.MarkTimestamp}
		leader.ProposeMergeStep(step, func(*pb.Error) { done(nil, false) })
	}
	if state.GCThreshold < hlc.Timestamp(state.Boundary.PurgeTimestamp) {
		// The shard of a pre-split still waits for its data.
		if state.Boundary.IsManual && !machine.GetTree().HasVersions() {
			keepBoundary()
		} else {
			done(nil, false)
		}
		return
	}
	var firstKey []byte
	env.RunTask(service.Executor, service.Loop, env.TaskInspect, func() (err error) {
		firstKey, err = findFirstRow(machine, state)
		return err
	}, func(err error) {
		switch purged := state.GetPurgedPrefix(); {
		case err != nil:
			done(nil, false)
		case firstKey == nil:
			done(nil, true)
		case purged.ContainsKey(firstKey):
			keepBoundary()
		default:
			done(purged.End, true)
		}
	})
}

// findFirstRow returns the lowest key that has a row in state, or nil.
func findFirstRow(machine *shard.Machine, state *shard.State) (firstKey []byte, err error) {
	view := machine.GetTree().AcquireView()
	if view == nil {
		return nil, lsm.ErrClosed
	}
	defer view.Release()
	for unread := new(state.Descriptor.GetKeySpan()); unread != nil && firstKey == nil && err == nil; {
		unread, err = view.ScanPage(*unread, max(state.HighestTimestamp, view.GetGCThreshold()), false, func(key, _ []byte, _ hlc.Timestamp) bool {
			firstKey = bytes.Clone(key)
			return false
		})
	}
	return firstKey, err
}
