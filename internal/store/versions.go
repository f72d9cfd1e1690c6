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

// maxVersionScanCount bounds the wait of the size checks of purges, which use the same workers, and the work that
// outlives its callers.
const maxVersionScanCount = 32

// ScanVersions reads one page of request from span, the part of it that the shard holds. done runs on the loop.
func (store *Store) ScanVersions(id identity.ShardID, span keyspan.Span, request *pb.ScanVersionsRequest, guard Guard,
	done func(*pb.ScanVersionsResponse, *pb.Error),
) {
	isQueued := false
	admit := func() *pb.Error {
		if isQueued = store.versionScanCount < maxVersionScanCount; !isQueued {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d has %d version scans in progress", store.options.NodeID, maxVersionScanCount)
		}
		store.versionScanCount++
		return nil
	}
	finish := func(page *pb.ScanVersionsResponse, failure *pb.Error) {
		if isQueued {
			store.versionScanCount--
		}
		done(page, failure)
	}
	inspectVersions(store, id, span, hlc.Timestamp(request.ReadTimestamp), admit, finish, func(machine *shard.Machine) (*pb.ScanVersionsResponse, error) {
		page, err := machine.ScanVersions(request, span)
		if err != nil {
			return nil, err
		}
		failure := guard.CheckRead(machine)
		if failure != nil {
			return nil, failure
		}
		return page, nil
	})
}

// HasVersion is Machine.HasVersion. done runs on the loop.
func (store *Store) HasVersion(id identity.ShardID, key []byte, commit hlc.Timestamp, writeID tombstone.RequestID, done func(bool, *pb.Error)) {
	inspectVersions(store, id, keyspan.FromKey(key), commit, func() *pb.Error { return nil }, done, func(machine *shard.Machine) (bool, error) {
		return machine.HasVersion(key, commit, writeID)
	})
}

// inspectVersions runs read on a worker, once span is readable at timestamp, unless admit then fails.
func inspectVersions[Result any](store *Store, id identity.ShardID, span keyspan.Span, timestamp hlc.Timestamp,
	admit func() *pb.Error, done func(Result, *pb.Error), read func(*shard.Machine) (Result, error),
) {
	store.WaitForTimestamp(id, span, timestamp, func(machine *shard.Machine, failure *pb.Error) {
		if failure == nil {
			failure = store.Repair.Adoption.CheckShard(id)
		}
		if failure == nil {
			failure = admit()
		}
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
