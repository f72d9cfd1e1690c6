package purge

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// marksPerDeadline sets the resolution of the recorded time of erasure.
const marksPerDeadline = 200

// scheduleRetention makes the directory's leader record the erasure watermark periodically, and
// remove the rows that were written before a watermark that is older than the retention. Each step
// is idempotent, so a failure is left to the next period.
func (service *Service) scheduleRetention() {
	options := &service.options
	options.Loop.Schedule(max(time.Second, min(options.ErasureDeadline, service.GetRetention().ErasureDeadline)/marksPerDeadline), func() {
		if options.Directory.IsLeader() {
			service.markErasure()
			service.expireRows()
		}
		service.scheduleRetention()
	})
}

func (service *Service) markErasure() {
	marks := service.options.Directory.GetWatermarks()
	if service.writeMark(markPrefix, marks.GetLowest(), nil); len(marks.Lagging) > 0 {
		service.writeMark(partialMarkPrefix, marks.Base, mustMarshal(directorypb.NewWatermarks(marks)))
	}
}

func (service *Service) writeMark(prefix string, watermark hlc.Timestamp, value []byte) {
	watermark = min(watermark, service.options.Clock.GetPhysicalTime())
	if watermark <= max(service.markedThrough[prefix], hlc.MinValidTimestamp) {
		return
	}
	key := []byte(prefix + formatTimestamp(watermark))
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: value}}, Precondition: &pb.Precondition{Key: key, IfAbsent: true}}
	service.options.Coordinator.ServeDirectory(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error == nil || response.Error.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			service.markedThrough[prefix] = max(service.markedThrough[prefix], watermark)
		}
	})
}

func (service *Service) expireRows() {
	serve := service.options.Coordinator.ServeDirectory
	serve(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
		if response.Error != nil {
			return
		}
		previous := response.Get.Row
		marks := makeSpanAfter(markPrefix, parseTimestamp(previous.GetValue()))
		serve(&pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(marks), Limit: marksPerDeadline}}, func(response *pb.Response) {
			if watermark := service.findExpiredWatermark(response.GetScan()); watermark != 0 {
				serve(&pb.Request{Write: makeExpiration(watermark, previous)}, func(*pb.Response) {})
			}
		})
	})
}

// findExpiredWatermark returns the highest watermark in marks that was reached a retention ago, or zero.
func (service *Service) findExpiredWatermark(marks *pb.ScanPage) (watermark hlc.Timestamp) {
	var decoded pb.ScanResponse
	if decoded.UnmarshalVT(marks.GetEncodedRows()) != nil || !service.options.Clock.HasReference() {
		return 0
	}
	// A name that a step of the clocks expired would let its rerun remove newer rows.
	earliest, _ := service.options.Clock.GetRecentRange()
	bound := earliest.Add(-time.Duration(service.settings.ReceiptRetentionSeconds) * time.Second)
	for _, mark := range decoded.Rows {
		if hlc.Timestamp(mark.Timestamp) <= bound {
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
