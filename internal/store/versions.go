package store

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// ScanVersions reads one page of request from span, the part of it that the shard holds. done runs on the loop.
func (store *Store) ScanVersions(id identity.ShardID, span keyspan.Span, request *pb.ScanVersionsRequest,
	done func(*pb.ScanVersionsResponse, *pb.Error),
) {
	store.WaitForTimestamp(id, span, hlc.Timestamp(request.ReadTimestamp), func(machine *shard.Machine, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		store.options.Executor.Submit(env.TaskInspect, func() {
			page, err := machine.ScanVersions(request, span)
			store.options.Loop.Post(func() {
				if err != nil && !errors.As(err, &failure) {
					store.ReportStorageError(machine, err)
					failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d cannot read shard %d", store.options.NodeID, id)
				}
				done(page, failure)
			})
		})
	})
}
