package purge

import (
	"strconv"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// marksPerDeadline sets the resolution of the recorded time of erasure.
const marksPerDeadline = 200

// runningTime counts the time for which the cluster has run, by monotonic clocks alone. Each mark stores it.
// A name that a wrong wall clock expired would let its rerun remove newer rows.
type runningTime struct {
	// stored is the value of the newest mark, which this node first saw at the monotonic time seenTime.
	stored, seenTime time.Duration
}

func parseRunningTime(mark *pb.Row) time.Duration {
	nanoseconds, _ := strconv.ParseInt(string(mark.Value), 10, 64) // Format version 1 stored no value.
	return time.Duration(nanoseconds)
}

// readRunningTime calls done with the current count, unless the directory fails. Outages and changes of leader lose time.
func (service *Service) readRunningTime(done func(time.Duration)) {
	scan := &pb.ScanRequest{Span: pb.NewSpan(makePrefixSpan(markPrefix)), Reverse: true, Limit: 1}
	service.options.Coordinator.ServeDirectory(&pb.Request{Scan: scan}, func(response *pb.Response) {
		var page pb.ScanResponse
		if response.Error != nil || page.UnmarshalVT(response.Scan.GetEncodedRows()) != nil {
			return
		}
		if len(page.Rows) == 0 && response.Scan.RemainingSpan != nil {
			return // The page ended at a limit before the newest mark. The next period repeats it.
		}
		current, known := runningTime{seenTime: service.options.Loop.GetMonotonicTime()}, &service.runningTime
		if len(page.Rows) > 0 {
			current.stored = parseRunningTime(page.Rows[0])
		}
		if known.seenTime == 0 || known.stored != current.stored {
			*known = current
		}
		done(known.stored + current.seenTime - known.seenTime)
	})
}

// scheduleRetention makes the directory's leader record the erasure watermark periodically, and
// remove the rows that were written before a watermark that is older than the retention. Each step
// is idempotent, so a failure is left to the next period.
func (service *Service) scheduleRetention() {
	options := &service.options
	options.Loop.Schedule(max(time.Second, min(options.ErasureDeadline, service.GetRetention().ErasureDeadline)/marksPerDeadline), func() {
		if options.Directory.IsLeader() {
			service.readRunningTime(func(elapsed time.Duration) {
				service.markErasure(elapsed)
				service.expireRows(elapsed)
			})
		}
		service.scheduleRetention()
	})
}

func (service *Service) markErasure(elapsed time.Duration) {
	marks, written := service.options.Directory.GetWatermarks(), runningTime{elapsed, service.options.Loop.GetMonotonicTime()}
	service.writeMark(markPrefix, marks.GetLowest(), strconv.AppendInt(nil, int64(elapsed), 10), func() { service.runningTime = written })
	if len(marks.Lagging) > 0 {
		service.writeMark(partialMarkPrefix, marks.Base, mustMarshal(directorypb.NewWatermarks(marks)), func() {})
	}
}

func (service *Service) writeMark(prefix string, watermark hlc.Timestamp, value []byte, onStored func()) {
	watermark = min(watermark, service.options.Clock.GetPhysicalTime())
	if watermark <= max(service.markedThrough[prefix], hlc.MinValidTimestamp) {
		return
	}
	key := []byte(prefix + formatTimestamp(watermark))
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: value}}, Precondition: &pb.Precondition{Key: key, IfAbsent: true}}
	service.options.Coordinator.ServeDirectory(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error == nil {
			onStored()
		}
		if response.Error == nil || response.Error.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			service.markedThrough[prefix] = max(service.markedThrough[prefix], watermark)
		}
	})
}

func (service *Service) expireRows(elapsed time.Duration) {
	serve := service.options.Coordinator.ServeDirectory
	serve(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
		if response.Error != nil {
			return
		}
		previous := response.Get.Row
		marks := makeSpanAfter(markPrefix, parseTimestamp(previous.GetValue()))
		serve(&pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(marks), Limit: marksPerDeadline}}, func(response *pb.Response) {
			if watermark := service.findExpiredWatermark(response.GetScan(), elapsed); watermark != 0 {
				serve(&pb.Request{Write: makeExpiration(watermark, previous)}, func(*pb.Response) {})
			}
		})
	})
}

// findExpiredWatermark returns the highest watermark in marks that was reached a retention ago, or zero.
// The wall clock and elapsed, the running time, must agree on that.
func (service *Service) findExpiredWatermark(marks *pb.ScanPage, elapsed time.Duration) (watermark hlc.Timestamp) {
	var decoded pb.ScanResponse
	if decoded.UnmarshalVT(marks.GetEncodedRows()) != nil {
		return 0
	}
	retention := time.Duration(service.settings.ReceiptRetentionSeconds) * time.Second
	bound := service.options.Clock.GetPhysicalTime().Add(-retention)
	for _, mark := range decoded.Rows {
		if hlc.Timestamp(mark.Timestamp) <= bound && elapsed-parseRunningTime(mark) >= retention {
			watermark = parseTimestamp(mark.Key[len(markPrefix):])
		}
	}
	return watermark
}

// makeExpiration returns the write that removes the rows written at or before watermark. previous is
// the row at expiredKey, if any; the precondition on it keeps that row from decreasing.
func makeExpiration(watermark hlc.Timestamp, previous *pb.Row) *pb.WriteRequest {
	return &pb.WriteRequest{
		RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte(rowPrefix)))}, Cutoff: uint64(watermark),
		Mutations:    []*pb.Mutation{{Key: []byte(expiredKey), Value: []byte(formatTimestamp(watermark))}},
		Precondition: &pb.Precondition{Key: []byte(expiredKey), IfAbsent: previous == nil, IfTimestamp: previous.GetTimestamp()},
	}
}
