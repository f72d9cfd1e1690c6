package directory

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/merge"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/routing"
)

// MergeShard checks the routes and repeats its offer at each mergePollInterval, for mergeWaitTime.
const (
	mergePollInterval = 50 * time.Millisecond
	mergeWaitTime     = time.Second
)

func (directory *Directory) newMergeService() *merge.Service {
	options := &directory.options
	return merge.New(merge.Options{
		NodeID: options.NodeID, Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Endpoint: options.Endpoint,
		Liveness: options.Liveness, Store: options.Store, Random: options.Random, Logger: options.Logger,
		Routes: options.Routes, SystemRoutes: options.SystemRoutes,
		RecoveryTimestamp: hlc.Timestamp(options.Recoveries.GetLastPlan().GetStartTimestamp()),
		GetMergeSequence:  directory.getMergeSequence, GetWatermarks: directory.getReachedWatermarks,
		SplitAtKey: func(routes *routing.Cache, key []byte, done func(*pb.Error)) {
			directory.splitAtKey(routes, key, nil, done)
		},
		IsDestroyed: func(node identity.NodeID) bool {
			return directory.GetNode(node).GetState() == pb.NodeState_NODE_STATE_DESTROYED
		},
		CheckOffer: func(target identity.ShardID, offer *mergepb.Offer) *pb.Error {
			return directory.balancer.CheckMergeOffer(target, offer)
		},
	})
}

// getMergeSequence returns the sequence of the shard's record if that includes the last merge of descriptor, or zero.
func (directory *Directory) getMergeSequence(descriptor *pb.ShardDescriptor) uint64 {
	record := directory.catalog.Get(catalog.GetShardKey(descriptor.GetShardID()))
	if record.GetShard().GetGeneration() < descriptor.MergeGeneration {
		return 0
	}
	return record.GetSequence()
}

// MergeShard merges source into the shard before it, and waits up to mergeWaitTime for this node's routes to show that.
// rolesCheck may be nil.
func (directory *Directory) MergeShard(source *pb.ShardDescriptor, rolesCheck *Change, done func(*pb.MergeShardResponse, *pb.Error)) {
	switch {
	case len(source.GetStart()) == 0 || source.Id == 0:
		done(nil, newInvalidError("source has ID %d and a start key of %d bytes, expected a shard other than the first",
			source.GetId(), len(source.GetStart())))
	case rolesCheck != nil:
		directory.RecordChange(rolesCheck, func(failure *pb.Error) {
			if failure != nil {
				done(nil, failure)
			} else {
				directory.MergeShard(source, nil, done)
			}
		})
	default:
		directory.offerUntil(source, directory.options.Loop.GetMonotonicTime()+mergeWaitTime, done)
	}
}

func (directory *Directory) offerUntil(source *pb.ShardDescriptor, deadline time.Duration, done func(*pb.MergeShardResponse, *pb.Error)) {
	loop, offer := directory.options.Loop, &mergepb.Offer{Reason: mergepb.Reason_REASON_COMMAND, ShardId: source.Id, Start: source.Start}
	directory.Merges.SendOffer(offer, func(failure *pb.Error) {
		switch {
		case directory.options.Store.IsReplaced(source):
			directory.Sync(func(*pb.Error) { done(&pb.MergeShardResponse{}, nil) })
		case failure != nil && failure.Code != pb.ErrorCode_ERROR_CODE_CONFLICT && !routing.IsRouteFailure(failure):
			done(nil, failure)
		case loop.GetMonotonicTime() < deadline:
			loop.Schedule(mergePollInterval, func() { directory.offerUntil(source, deadline, done) })
		case failure != nil:
			done(nil, newUnavailableError("shard %d cannot merge yet: %s", source.Id, failure.Message))
		default:
			done(&pb.MergeShardResponse{Progress: fmt.Sprintf("Copying shard %d.", source.Id)}, nil)
		}
	})
}
