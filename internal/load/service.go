// Package load stores rows with their original timestamps, on the leaders of their shards.
//
// A leader reads the history of the keys at one timestamp, omits each row that a deletion, a seal or another row excludes,
// and logs the rest. So no erased value returns to a disk, and nothing is ever rolled back. See journal/load.md.
package load

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxActiveBytes and maxActiveRowCount limit the parts in progress on a node. The second bounds the wait of the size checks of
// purges, which use the same workers.
const (
	maxActiveBytes    = 4 * pb.MaxBatchBytes
	maxActiveRowCount = 8 * pb.MaxLoadRowCount
)

// Replicas is the part of store.Store that loads use.
type Replicas interface {
	ReadStateAfter(id identity.ShardID, span keyspan.Span, asOf hlc.Timestamp, done func(*shard.State, *pb.Error))
	ReadKeyHistories(id identity.ShardID, query shard.HistoryQuery, done func([]shard.KeyHistory, hlc.Timestamp, *pb.Error))
	ProposeLoad(id identity.ShardID, load *shardpb.Load, done func(shard.Result))
	GetResolvedTimestamps() map[shard.MergeEpoch]hlc.Timestamp
}

// Receipts is the part of receipt.Service that loads use.
type Receipts interface {
	FindCutoffs(query receipt.CutoffQuery, done func(receipt.Cutoffs, *pb.Error))
	FindReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error))
	FindUndoneReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error))
}

// Options configures a Service.
type Options struct {
	NodeID   identity.NodeID
	Replicas Replicas
	Receipts Receipts
	// WaitForReceipts is that method of the coordinator.
	WaitForReceipts func(done func(*pb.Error))
	// Authorize fails unless the shard may now log the rows of request for user.
	Authorize func(id identity.ShardID, user string, request *pb.LoadRequest) *pb.Error
	// HasPredecessor is set if a recovery has founded the cluster. An inherited receipt may then lack its tombstones.
	HasPredecessor bool
}

// Service loads rows into the shards that its node leads. It belongs to the node's loop.
type Service struct {
	options                     Options
	activeBytes, activeRowCount int
	// publishedThrough has, for some shards, a timestamp through which the directory has received the receipts of all their purges.
	publishedThrough map[shard.MergeEpoch]hlc.Timestamp
}

// New returns a service.
func New(options Options) *Service { return &Service{options: options} }

// LoadIntoShard is a coordinator.ShardLoader for validated requests.
func (service *Service) LoadIntoShard(id identity.ShardID, request *pb.LoadRequest, user string, done func(*pb.LoadResponse, *pb.Error)) {
	size, rowCount := request.GetBatchBytes(), len(request.Rows)
	if service.activeBytes+size > maxActiveBytes || service.activeRowCount+rowCount > maxActiveRowCount {
		done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is loading %d rows of %d bytes; the limits are %d and %d",
			service.options.NodeID, service.activeRowCount, service.activeBytes, maxActiveRowCount, maxActiveBytes))
		return
	}
	service.activeBytes += size
	service.activeRowCount += rowCount
	first := &attempt{service: service, shardID: id, request: request, user: user, remainingCount: maxAttemptCount - 1}
	first.done = func(response *pb.LoadResponse, failure *pb.Error) {
		service.activeBytes -= size
		service.activeRowCount -= rowCount
		done(response, failure)
	}
	findReceipts := service.options.Receipts.FindUndoneReceipts
	if request.IsDryRun {
		findReceipts = service.options.Receipts.FindReceipts
	}
	findReceipts(request.UndonePurgeIds, func(receipts []*shardpb.Receipt, failure *pb.Error) {
		first.undonePurges = receipts
		first.continueWith(failure, first.readState)
	})
}

// waitForReceipts calls done once the directory has received the receipt of each purge that the local replica of a shard has
// applied at or below through. That needs a leader for every shard, so one wait serves all local shards for a whole history.
func (service *Service) waitForReceipts(epoch shard.MergeEpoch, through hlc.Timestamp, done func(*pb.Error)) {
	if through <= service.publishedThrough[epoch] {
		done(nil)
		return
	}
	resolved := service.options.Replicas.GetResolvedTimestamps()
	service.options.WaitForReceipts(func(failure *pb.Error) {
		if failure == nil {
			service.publishedThrough = resolved
		}
		done(failure)
	})
}
