package load

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// rowFilter decides which rows of request a shard may log. It does no I/O.
type rowFilter struct {
	request *pb.LoadRequest
	// state.HighestTimestamp is the filter timestamp.
	state *shard.State
	// The purges at or below expiredThrough may be forgotten.
	expiredThrough hlc.Timestamp
}

// filterRows takes the history of each row's key, with the cutoffs of receipts. It returns the command that logs the
// remaining rows, and the response that holds if the shard stores them all.
func (filter *rowFilter) filterRows(histories []shard.KeyHistory) (*shardpb.Load, *pb.LoadResponse, *pb.Error) {
	load := &shardpb.Load{FilterTimestamp: uint64(filter.state.HighestTimestamp)}
	response := &pb.LoadResponse{Results: make([]pb.LoadResult, len(histories)), Timestamp: load.FilterTimestamp}
	for index, row := range filter.request.Rows {
		result, failure := filter.decideRow(row, histories[index])
		if failure != nil {
			return nil, nil, failure
		}
		if result == pb.LoadResult_LOAD_RESULT_LOADED && filter.isFenceStale(histories[index]) {
			result = pb.LoadResult_LOAD_RESULT_STALE_FENCE
		}
		response.Results[index] = result
		if result == pb.LoadResult_LOAD_RESULT_LOADED {
			origin, _ := filter.request.GetOrigin(row)
			load.Rows = append(load.Rows, &pb.Row{Key: row.Key, Value: row.Value, Timestamp: uint64(origin)})
		}
	}
	return load, response, nil
}

func (filter *rowFilter) decideRow(row *pb.Row, history shard.KeyHistory) (pb.LoadResult, *pb.Error) {
	request := filter.request
	origin, _ := request.GetOrigin(row)
	switch asOf := hlc.Timestamp(request.AsOf); {
	case !request.FillsAbsentKeys && filter.expiredThrough > asOf:
		return 0, filter.newExpiredReceiptsError(row)
	case !request.FillsAbsentKeys && history.DeleteHorizon > asOf && !request.AllowLostDeletes:
		return 0, newLostDeletesError(row, history)
	case history.IsSealed:
		return pb.LoadResult_LOAD_RESULT_SEALED, nil
	case tombstone.CoversVersion(history.LaterCutoff, origin):
		return pb.LoadResult_LOAD_RESULT_PURGED, nil
	case history.DeleteTimestamp > asOf:
		return pb.LoadResult_LOAD_RESULT_DELETED, nil
	case history.RowOrigin >= origin, history.RowOrigin != 0 && request.FillsAbsentKeys:
		return pb.LoadResult_LOAD_RESULT_SUPERSEDED, nil
	case request.FillsAbsentKeys:
		return filter.decideRowOfUnknownAge(row, history)
	}
	return pb.LoadResult_LOAD_RESULT_LOADED, nil
}

// isFenceStale reports whether another attempt may have left out the key's row, for a seal or a row that is gone since.
// A deletion of a row that supersedes by its origin also removes the loaded one.
func (filter *rowFilter) isFenceStale(history shard.KeyHistory) bool {
	return history.IsUnsealedAfterFence || filter.request.FillsAbsentKeys && history.IsPurgedAfterFence
}

// decideRowOfUnknownAge loads row unless a deletion may have followed the unknown time at which it was read. That time is not
// below the row's own timestamp, unless a wrong clock has set that.
func (filter *rowFilter) decideRowOfUnknownAge(row *pb.Row, history shard.KeyHistory) (pb.LoadResult, *pb.Error) {
	lowestAsOf := hlc.Timestamp(1)
	if row.Timestamp != 0 && row.Timestamp <= filter.request.AsOf {
		lowestAsOf = hlc.Timestamp(row.Timestamp)
	}
	switch {
	case tombstone.CoversVersion(history.EarlierCutoff, lowestAsOf):
		return pb.LoadResult_LOAD_RESULT_PURGED, filter.refuseCoveredRow("a purge", row)
	case history.DeleteTimestamp >= lowestAsOf:
		return pb.LoadResult_LOAD_RESULT_DELETED, filter.refuseCoveredRow("a point delete", row)
	case filter.expiredThrough >= max(lowestAsOf, getFirstDeletion(filter.state)):
		return 0, filter.newExpiredReceiptsError(row)
	case history.DeleteHorizon >= max(lowestAsOf, filter.state.FirstPointDelete) && !filter.request.AllowLostDeletes:
		return 0, newLostDeletesError(row, history)
	}
	return pb.LoadResult_LOAD_RESULT_LOADED, nil
}

// getFirstDeletion returns a timestamp below which no deletion of the shard's keys has committed.
func getFirstDeletion(state *shard.State) hlc.Timestamp {
	return min(state.FirstPointDelete, state.FirstRangeDelete)
}

// refuseCoveredRow returns nil if the request omits such rows.
func (filter *rowFilter) refuseCoveredRow(deletion string, row *pb.Row) *pb.Error {
	if filter.request.OmitsCoveredRows {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "%s covers the key %.80q, and the row is not known to be newer",
		deletion, row.Key)
}

func (filter *rowFilter) newExpiredReceiptsError(row *pb.Row) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
		"receipts have expired through timestamp %d, and the row of key %.80q is not known to be newer", filter.expiredThrough, row.Key)
}

func newLostDeletesError(row *pb.Row, history shard.KeyHistory) *pb.Error {
	failure := pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD,
		"point deletes through timestamp %d have left the history, and the row of key %.80q is not known to be newer",
		history.DeleteHorizon, row.Key)
	failure.Timestamp = uint64(history.DeleteHorizon)
	return failure
}
