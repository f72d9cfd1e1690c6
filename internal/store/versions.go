package store

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ScanVersions reads one page of request from span, the part of it that the shard holds. done runs on the loop.
func (store *Store) ScanVersions(id identity.ShardID, span keyspan.Span, request *pb.ScanVersionsRequest,
	done func(*pb.ScanVersionsResponse, *pb.Error),
) {
	inspectVersions(store, id, span, hlc.Timestamp(request.ReadTimestamp), done, func(machine *shard.Machine) (*pb.ScanVersionsResponse, error) {
		return machine.ScanVersions(request, span)
	})
}

// HasVersion is Machine.HasVersion. done runs on the loop.
func (store *Store) HasVersion(id identity.ShardID, key []byte, commit hlc.Timestamp, writeID tombstone.RequestID, done func(bool, *pb.Error)) {
	inspectVersions(store, id, keyspan.FromKey(key), commit, done, func(machine *shard.Machine) (bool, error) {
		return machine.HasVersion(key, commit, writeID)
	})
}

// inspectVersions runs read on a worker, once span is readable at timestamp.
func inspectVersions[Result any](store *Store, id identity.ShardID, span keyspan.Span, timestamp hlc.Timestamp,
	done func(Result, *pb.Error), read func(*shard.Machine) (Result, error),
) {
	store.WaitForTimestamp(id, span, timestamp, func(machine *shard.Machine, failure *pb.Error) {
		if failure != nil {
			var none Result
			done(none, failure)
			return
		}
		store.options.Executor.Submit(env.TaskInspect, func() {
			result, err := read(machine)
			store.options.Loop.Post(func() {
				if err != nil && !errors.As(err, &failure) {
					store.ReportStorageError(machine, err)
					failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d cannot read shard %d", store.options.NodeID, id)
				}
				done(result, failure)
			})
		})
	})
}
