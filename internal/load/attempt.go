package load

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxAttemptCount limits the filters of one row. The coordinator then retries after a backoff.
	maxAttemptCount = 8
	// keysPerTask bounds the time for which a filter occupies a worker.
	keysPerTask = 1024
)

// attempt filters the rows of request at one timestamp, and logs those that remain. Its methods run in the order of this file.
type attempt struct {
	service      *Service
	shardID      identity.ShardID
	request      *pb.LoadRequest
	user         string
	undonePurges []*shardpb.Receipt
	// remainingCount is the number of attempts that may follow.
	remainingCount int
	done           func(*pb.LoadResponse, *pb.Error)

	keys [][]byte
	// state.HighestTimestamp is the filter timestamp.
	state     *shard.State
	histories []shard.KeyHistory
	// The purges at or below threshold are known only from their receipts, which may have expired through expiredThrough.
	threshold, expiredThrough hlc.Timestamp
}

// continueWith ends the attempt with failure, or calls next if that is nil.
func (attempt *attempt) continueWith(failure *pb.Error, next func()) {
	switch {
	case failure == nil:
		next()
	case failure.Code == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD: // The threshold has passed the filter timestamp.
		attempt.repeatRows(attempt.request.Rows, attempt.done)
	default:
		attempt.done(nil, failure)
	}
}

func (attempt *attempt) readState() {
	attempt.keys = pb.ListKeys(attempt.request.Rows)
	// Every change that follows this attempt's results is then above its fence, and above those of the earlier attempts.
	hull, lowest := shard.GetKeyHull(attempt.keys), hlc.Timestamp(max(attempt.request.AsOf, attempt.request.FenceTimestamp))
	attempt.service.options.Replicas.ReadStateAfter(attempt.shardID, hull, lowest, func(state *shard.State, failure *pb.Error) {
		attempt.state = state
		attempt.continueWith(failure, attempt.readHistories)
	})
}

func (attempt *attempt) readHistories() {
	unread := attempt.keys[len(attempt.histories):]
	if len(unread) == 0 {
		attempt.waitForReceipts()
		return
	}
	query := shard.HistoryQuery{
		Keys: unread[:min(len(unread), keysPerTask)], AsOf: hlc.Timestamp(attempt.request.AsOf),
		ReadTimestamp: attempt.state.HighestTimestamp, UndonePurges: attempt.undonePurges,
		Fence: hlc.Timestamp(attempt.request.FenceTimestamp),
	}
	addPage := func(histories []shard.KeyHistory, threshold hlc.Timestamp, failure *pb.Error) {
		attempt.histories, attempt.threshold = append(attempt.histories, histories...), max(attempt.threshold, threshold)
		attempt.continueWith(failure, attempt.readHistories)
	}
	attempt.service.options.Replicas.ReadKeyHistories(attempt.shardID, query, addPage)
}

func (attempt *attempt) waitForReceipts() {
	request := attempt.request
	if attempt.threshold < getFirstDeletion(attempt.state) || attempt.threshold <= hlc.Timestamp(request.AsOf) && !request.FillsAbsentKeys {
		attempt.readLaterReceipts()
		return
	}
	attempt.service.waitForReceipts(attempt.state.GetMergeEpoch(), attempt.threshold, func(failure *pb.Error) {
		attempt.continueWith(failure, attempt.readLaterReceipts)
	})
}

func (attempt *attempt) readLaterReceipts() {
	selectCutoff := func(history *shard.KeyHistory) *hlc.Timestamp { return &history.LaterCutoff }
	attempt.readReceipts(hlc.Timestamp(attempt.request.AsOf), hlc.MaxTimestamp, selectCutoff, attempt.readEarlierReceipts)
}

func (attempt *attempt) readEarlierReceipts() {
	if !attempt.request.FillsAbsentKeys {
		attempt.logRows()
		return
	}
	selectCutoff := func(history *shard.KeyHistory) *hlc.Timestamp { return &history.EarlierCutoff }
	attempt.readReceipts(0, hlc.Timestamp(attempt.request.AsOf), selectCutoff, attempt.logRows)
}

// readReceipts raises one cutoff of each history by the purges in (after, through] whose tombstones the shard may lack.
func (attempt *attempt) readReceipts(after, through hlc.Timestamp, selectCutoff func(*shard.KeyHistory) *hlc.Timestamp, next func()) {
	options := &attempt.service.options
	if !options.HasPredecessor {
		// A hold keeps the threshold below a restore, which has copied no tombstones of undone and given-up purges.
		through = min(through, max(attempt.threshold, hlc.Timestamp(attempt.state.Restore.GetTimestamp())))
	}
	if through <= after {
		next()
		return
	}
	query := receipt.CutoffQuery{
		Keys: attempt.keys, CommittedAfter: after, CommittedThrough: through, ExemptIDs: attempt.request.UndonePurgeIds,
	}
	options.Receipts.FindCutoffs(query, func(cutoffs receipt.Cutoffs, failure *pb.Error) {
		for index, found := range cutoffs.ByKey {
			cutoff := selectCutoff(&attempt.histories[index])
			*cutoff = max(*cutoff, found)
		}
		attempt.expiredThrough = max(attempt.expiredThrough, min(cutoffs.ExpiredThrough, attempt.threshold))
		attempt.continueWith(failure, next)
	})
}

func (attempt *attempt) logRows() {
	options := &attempt.service.options
	failure := options.Authorize(attempt.shardID, attempt.user, attempt.request)
	if failure != nil {
		attempt.done(nil, failure)
		return
	}
	filter := rowFilter{request: attempt.request, state: attempt.state, expiredThrough: attempt.expiredThrough}
	load, response, failure := filter.filterRows(attempt.histories)
	switch {
	case attempt.request.IsDryRun:
		attempt.done(response, failure)
	case len(load.GetRows()) > 0:
		load.UndonePurgeIds = attempt.listUndoneIDs(load.Rows)
		options.Replicas.ProposeLoad(attempt.shardID, load, func(result shard.Result) {
			attempt.continueWith(result.Error, func() { attempt.finishRows(response, result) })
		})
	case failure == nil && options.HasPredecessor: // A purge above the filter timestamp may have removed a row through its receipt.
		hull := shard.GetKeyHull(attempt.keys)
		options.Replicas.ReadStateAfter(attempt.shardID, hull, attempt.state.HighestTimestamp, func(state *shard.State, failure *pb.Error) {
			attempt.continueWith(failure, func() { attempt.finishRows(response, shard.Result{Timestamp: state.HighestTimestamp}) })
		})
	default:
		attempt.done(response, failure)
	}
}

// listUndoneIDs returns the IDs of the exempt purges that overlap the hull of rows, which are sorted and not empty.
func (attempt *attempt) listUndoneIDs(rows []*pb.Row) (purgeIDs []string) {
	hull := shard.GetKeyHull([][]byte{rows[0].Key, rows[len(rows)-1].Key})
	for _, receipt := range attempt.undonePurges {
		if undone := receipt.ToPurge(); undone.OverlapsSpan(hull) {
			purgeIDs = append(purgeIDs, undone.Id)
		}
	}
	return purgeIDs
}

// finishRows completes response, in which each logged row is LOADED, with another attempt for those that the shard has not stored.
func (attempt *attempt) finishRows(response *pb.LoadResponse, result shard.Result) {
	response.Timestamp = uint64(result.Timestamp)
	if !slices.Contains(result.IsLoaded, false) {
		attempt.done(response, nil)
		return
	}
	var rows []*pb.Row
	var indexes []int
	isLoaded := result.IsLoaded
	for index, filtered := range response.Results {
		if filtered != pb.LoadResult_LOAD_RESULT_LOADED {
			continue
		}
		if !isLoaded[0] {
			rows, indexes = append(rows, attempt.request.Rows[index]), append(indexes, index)
		}
		isLoaded = isLoaded[1:]
	}
	attempt.repeatRows(rows, func(repeated *pb.LoadResponse, failure *pb.Error) {
		if failure != nil {
			attempt.done(nil, failure)
			return
		}
		for position, index := range indexes {
			response.Results[index] = repeated.Results[position]
		}
		response.Timestamp = repeated.Timestamp
		attempt.done(response, nil)
	})
}

func (attempt *attempt) repeatRows(rows []*pb.Row, done func(*pb.LoadResponse, *pb.Error)) {
	if attempt.remainingCount == 0 {
		done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "%d keys of shard %d have changed during each of %d attempts to load them",
			len(rows), attempt.shardID, maxAttemptCount))
		return
	}
	next := *attempt
	next.request, next.remainingCount, next.done, next.histories = attempt.request.CopyWithRows(rows), attempt.remainingCount-1, done, nil
	next.readState()
}
