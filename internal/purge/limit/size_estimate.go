package limit

import (
	"errors"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// samplingTimeout leaves the answer of an unfinished estimate time to arrive within estimateTimeout.
	samplingTimeout = estimateTimeout - time.Second
	// An estimate that times out before minUndecidedPageCount pages was delayed rather than expensive, so a retry may finish.
	minUndecidedPageCount = 16
)

var (
	errEstimateUndecided = errors.New("the estimate needs too large a sample")
	errEstimateDelayed   = fmt.Errorf("the estimate read fewer than %d pages in %s", minUndecidedPageCount, samplingTimeout)
)

// estimateCoveredBytes omits prepared writes. done runs on the loop. With a failure, byteCount covers only a part of the
// spans. The failure is INVALID_ARGUMENT if the limit needs too large a sample.
func (checker *Checker) estimateCoveredBytes(machine *shard.Machine, request *purgepb.MeasureRequest,
	done func(byteCount uint64, failure *pb.Error)) {
	view := machine.GetTree().AcquireView()
	if view == nil {
		done(0, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", lsm.ErrClosed))
		return
	}
	query := lsm.SizeQuery{Cutoff: hlc.Timestamp(request.Cutoff), LimitBytes: request.LimitBytes}
	for _, span := range request.Spans {
		query.Spans = append(query.Spans, span.GetKeySpan())
	}
	estimate := view.NewSizeEstimate(query)
	readEstimatePages(checker.options.Loop, checker.options.Executor, estimate.ReadPage, func(err error) {
		view.Release()
		var failure *pb.Error
		if errors.Is(err, errEstimateUndecided) {
			failure = pb.NewInvalidError("shard %d could not decide within %s whether the purge removes more than the limit of %d bytes, "+
				"because its spans store far more than that", request.ShardId, samplingTimeout, request.LimitBytes)
		} else if err != nil {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
			if !errors.Is(err, errEstimateDelayed) {
				checker.options.Store.Scrubber.ReportStorageError(machine, err)
			}
		}
		done(estimate.GetByteCount(), failure)
	})
}

// readEstimatePages runs each page as a task of its own, so that other tasks run between them, and none after samplingTimeout.
func readEstimatePages(loop env.Loop, executor env.Executor, readPage func() (isDone bool, _ error), done func(error)) {
	deadline, pageCount := loop.GetMonotonicTime()+samplingTimeout, 0
	var runTask func()
	runTask = func() {
		isDone, err := true, errEstimateDelayed
		if loop.GetMonotonicTime() <= deadline {
			isDone, err = readPage()
			pageCount++
		} else if pageCount >= minUndecidedPageCount {
			err = errEstimateUndecided
		}
		loop.Post(func() {
			if isDone {
				done(err)
			} else {
				executor.Submit(env.TaskInspect, runTask)
			}
		})
	}
	executor.Submit(env.TaskInspect, runTask)
}
