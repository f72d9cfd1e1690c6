package inspection

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// maxVersionScanCount bounds the wait of the size checks of purges, which use the same workers, and the work that
// outlives its callers.
const maxVersionScanCount = 32

// admitVersionScan leaves a share for other users, unless user is empty, as all are without TLS.
func (inspector *Inspector) admitVersionScan(user string) bool {
	scans := &inspector.versionScans
	scans.Limit = maxVersionScanCount
	if user == "" && scans.GetFree() > 0 {
		scans.ChargeShare(user, 1)
		return true
	}
	return scans.TryAcquireShare(user, 1)
}

// ScanVersions reads one page of the request of user from span, the part of it that the shard holds. done runs on the loop.
func (inspector *Inspector) ScanVersions(user string, id identity.ShardID, span keyspan.Span, request *pb.ScanVersionsRequest,
	guard replica.Guard, done func(*pb.ScanVersionsResponse, *pb.Error),
) {
	isQueued := false
	admit := func() *pb.Error {
		isQueued = inspector.admitVersionScan(user)
		if !isQueued {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d has %d version scans in progress, %d of them for this user",
				inspector.NodeID, inspector.versionScans.GetUsed(), inspector.versionScans.GetShare(user))
		}
		return nil
	}
	finish := func(page *pb.ScanVersionsResponse, failure *pb.Error) {
		if isQueued {
			inspector.versionScans.ReleaseShare(user, 1)
		}
		done(page, failure)
	}
	inspectVersions(inspector, env.TaskInspect, id, span, hlc.Timestamp(request.ReadTimestamp), admit, finish,
		func(machine *shard.Machine) (*pb.ScanVersionsResponse, error) {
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
func (inspector *Inspector) HasVersion(id identity.ShardID, key []byte, commit hlc.Timestamp, writeID tombstone.RequestID,
	requiresID bool, done func(bool, *pb.Error)) {
	inspectVersions(inspector, env.TaskInspect, id, keyspan.FromKey(key), commit, func() *pb.Error { return nil }, done,
		func(machine *shard.Machine) (bool, error) {
			return machine.HasVersion(key, commit, writeID, requiresID)
		})
}

// inspectVersions runs read on a worker of class, once span is readable at timestamp, unless admit then fails.
func inspectVersions[Result any](inspector *Inspector, class env.TaskClass, id identity.ShardID, span keyspan.Span, timestamp hlc.Timestamp,
	admit func() *pb.Error, done func(Result, *pb.Error), read func(*shard.Machine) (Result, error),
) {
	inspector.Replicas.WaitForTimestamp(id, span, timestamp, func(machine *shard.Machine, failure *pb.Error) {
		if failure == nil {
			failure = inspector.CheckShard(id)
		}
		if failure == nil {
			failure = admit()
		}
		if failure != nil {
			var none Result
			done(none, failure)
			return
		}
		inspector.Executor.Submit(class, func() {
			result, err := read(machine)
			inspector.Loop.Post(func() {
				if err != nil && !errors.As(err, &failure) {
					inspector.OnReadError(machine, err)
					failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d cannot read shard %d", inspector.NodeID, id)
				}
				done(result, failure)
			})
		})
	})
}

// HasChanges reports whether spans have a write above since, at the timestamp of a latest read or at through, whichever is
// higher. The node must lead the shard. spans are sorted, disjoint and not empty. done runs on the loop.
// It is part of latest reads, so it does not wait for other inspections.
func (inspector *Inspector) HasChanges(id identity.ShardID, spans []keyspan.Span, since, through hlc.Timestamp,
	done func(bool, *pb.Error)) {
	hull := keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
	inspector.Replicas.ReadState(id, &hull, func(state *shard.State, failure *pb.Error) {
		if failure != nil {
			done(false, failure)
			return
		}
		if through <= state.HighestTimestamp && state.HighestTimestamp <= since {
			done(false, inspector.CheckShard(id))
			return
		}
		readTimestamp := max(through, state.HighestTimestamp)
		inspectVersions(inspector, env.TaskRead, id, hull, readTimestamp, func() *pb.Error { return nil }, done, func(machine *shard.Machine) (bool, error) {
			return machine.HasChanges(hull, spans, since, readTimestamp)
		})
	})
}

// ReadKeyHistories runs Machine.ReadKeyHistories on a worker. done runs on the loop.
func (inspector *Inspector) ReadKeyHistories(id identity.ShardID, query shard.HistoryQuery,
	done func(histories []shard.KeyHistory, threshold hlc.Timestamp, failure *pb.Error),
) {
	var threshold hlc.Timestamp
	read := func(machine *shard.Machine) (histories []shard.KeyHistory, err error) {
		histories, threshold, err = machine.ReadKeyHistories(query)
		return histories, err
	}
	finish := func(histories []shard.KeyHistory, failure *pb.Error) { done(histories, threshold, failure) }
	inspectVersions(inspector, env.TaskInspect, id, shard.GetKeyHull(query.Keys), query.ReadTimestamp, func() *pb.Error { return nil }, finish, read)
}
