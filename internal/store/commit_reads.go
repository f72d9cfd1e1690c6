package store

import (
	"errors"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ReadForCommit is shard.Machine.ReadForCommit for those of keys that lie in the descriptor which done gets.
// The shard first reaches write.Commit, which may be above every timestamp that the cluster has issued.
func (store *Store) ReadForCommit(id identity.ShardID, write shard.VerifiedWrite, keys [][]byte,
	done func(*pb.ShardDescriptor, []*pb.Row, *pb.Error),
) {
	target, failure := store.findReplica(id)
	if failure != nil {
		done(nil, nil, failure)
		return
	}
	machine := target.GetMachine()
	state := machine.GetState()
	if state.HighestTimestamp < write.Commit {
		order := &shardpb.Command_Order{Order: &shardpb.Order{Resolve: &shardpb.Resolve{CommitTimestamp: uint64(write.Commit)}}}
		target.Propose(&shardpb.Command{Kind: order}, func(result shard.Result) {
			if result.Error != nil {
				done(nil, nil, result.Error)
			} else {
				store.ReadForCommit(id, write, keys, done)
			}
		})
		return
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !state.Descriptor.GetKeySpan().ContainsKey(key) })
	if len(keys) == 0 {
		done(state.Descriptor, nil, nil)
		return
	}
	var rows []*pb.Row
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskRead, func() (err error) {
		rows, err = machine.ReadForCommit(state, write, keys)
		return err
	}, func(err error) {
		switch refusal, isRefusal := errors.AsType[*pb.Error](err); {
		case err == nil:
			done(state.Descriptor, rows, nil)
		case isRefusal:
			done(nil, nil, refusal)
		default:
			store.Scrubber.ReportStorageError(machine, err)
			done(nil, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d: %v", id, err))
		}
	})
}
