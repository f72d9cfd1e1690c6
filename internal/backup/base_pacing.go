package backup

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// saturationDivisor lowers the rate of a node that is short of CPU.
const saturationDivisor = 4

// minPageWait is the shortest sleep of a run that waits for its turn.
const minPageWait = 100 * time.Microsecond

// basePacer divides a node's rate among its runs.
type basePacer struct {
	// waiting has the runs that wait to read a page, in order of arrival. The first may read from the monotonic nextReadTime.
	waiting      []*baseWriter
	nextReadTime time.Duration
	// term is the directory's newest known term, which the node first observed at the monotonic termStartTime.
	term          uint64
	termStartTime time.Duration
}

func (service *Service) observeDirectoryTerm() {
	if term := service.SystemRoutes.Find(nil).GetTerm(); term > service.pacer.term {
		service.pacer.term, service.pacer.termStartTime = term, service.Loop.GetMonotonicTime()
	}
}

// getPageInterval returns the time between two pages of the node.
func (service *Service) getPageInterval() time.Duration {
	interval := time.Duration(service.Tuning.PageBytes) * time.Second / time.Duration(service.Tuning.BytesPerSecond)
	if service.Executor.IsSaturated() {
		interval *= saturationDivisor
	}
	return interval
}

// getEndTime returns the monotonic time after which the run adds no page to its first. Only the leader that requested a run
// publishes it, so a run lasts at most as long as the term had at its start: a leader change discards at most half of a term's work,
// and a stable leader gets long runs, which keep the catalog small. Half of WorkTimeout remains for the last file.
func (writer *baseWriter) getEndTime() time.Duration {
	termAge := writer.startTime - writer.pacer.termStartTime
	return writer.startTime + min(max(termAge, writer.Tuning.LedgerInterval), writer.Tuning.WorkTimeout/2)
}

// waitForTurn returns true once the node's rate lets the run read a page, or false if the run should end with the pages that it has.
// A run that stops waiting uses none of the rate.
func (writer *baseWriter) waitForTurn() (hasTurn bool, _ error) {
	pacer, arrivalTime := &writer.pacer, writer.Loop.GetMonotonicTime()
	pacer.waiting = append(pacer.waiting, writer)
	defer func() {
		pacer.waiting = slices.DeleteFunc(pacer.waiting, func(other *baseWriter) bool { return other == writer })
	}()
	for {
		writer.observeDirectoryTerm()
		now, index, interval := writer.Loop.GetMonotonicTime(), slices.Index(pacer.waiting, writer), writer.getPageInterval()
		turnTime := max(pacer.nextReadTime, arrivalTime) + time.Duration(index)*interval
		switch leader := writer.Directory.GetLeader(); {
		case pacer.termStartTime > writer.startTime && leader != 0 && leader != writer.requester:
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d no longer leads the directory", writer.requester)
		case writer.hasPage && max(turnTime, now) > writer.getEndTime():
			return false, nil
		case index == 0 && turnTime <= now:
			pacer.nextReadTime = turnTime + interval
			return true, nil
		case now-writer.startTime > writer.Tuning.WorkTimeout/2:
			return false, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "a base has waited for over %v at a --backup-rate of %d bytes per second",
				writer.Tuning.WorkTimeout/2, writer.Tuning.BytesPerSecond)
		}
		writer.sleep(min(max(turnTime-now, minPageWait), writer.getPollInterval()))
	}
}
