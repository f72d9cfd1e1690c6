package receipt

import (
	"bytes"
	"strconv"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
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
	if suffix, isPartial := bytes.CutPrefix(mark.GetKey(), []byte(partialMarkPrefix)); isPartial {
		_, nanoseconds, _ := bytes.Cut(suffix, []byte("/"))
		return time.Duration(parseTimestamp(nanoseconds))
	}
	nanoseconds, _ := strconv.ParseInt(string(mark.GetValue()), 10, 64) // Format version 1 stored no value.
	return time.Duration(nanoseconds)
}

// readRunningTime calls done with the current count, unless a read fails. Outages and changes of leader lose time.
func (service *Service) readRunningTime(done func(time.Duration)) {
	service.findLastRow(pb.NewSpan(makePrefixSpan(markPrefix)), func(mark *pb.Row, markFailure *pb.Error) {
		service.findLastRow(pb.NewSpan(makePrefixSpan(partialMarkPrefix)), func(partialMark *pb.Row, failure *pb.Error) {
			if markFailure != nil || failure != nil {
				return
			}
			current := runningTime{max(parseRunningTime(mark), parseRunningTime(partialMark)), service.options.Loop.GetMonotonicTime()}
			known := &service.runningTime
			if known.seenTime == 0 || known.stored != current.stored {
				*known = current
			}
			done(known.stored + current.seenTime - known.seenTime)
		})
	})
}

// scheduleRetentionPeriod makes the directory's leader record the erasure watermark periodically, and
// remove the rows that were written before a watermark that is older than the retention. Each step
// is idempotent, so a failure is left to the next period.
func (service *Service) scheduleRetentionPeriod(hashRemoval *valueHashRemoval, names *nameRepair) {
	options := &service.options
	options.Loop.Schedule(max(time.Second, min(options.ErasureDeadline, options.Holds.GetRetention().ErasureDeadline)/marksPerDeadline), func() {
		service.checkLegacyNames()
		service.trimming.startPass()
		if options.Directory.IsLeader() {
			hashRemoval.startPass()
			names.startPass()
			service.leveling.startPass()
			service.confirmation.startPass(func() { // A replacement removes confirmed rows, and a partial mark dates them.
				service.startReplacement()
				service.readRunningTime(func(elapsed time.Duration) {
					service.markErasure(elapsed)
					service.expireRows(elapsed)
				})
			})
		}
		service.scheduleRetentionPeriod(hashRemoval, names)
	})
}

func (service *Service) markErasure(elapsed time.Duration) {
	marks, written := service.options.Directory.GetWatermarks(), runningTime{elapsed, service.options.Loop.GetMonotonicTime()}
	service.writeMark(markPrefix, marks.GetLowest(), "", strconv.AppendInt(nil, int64(elapsed), 10), written)
	if service.isErasureHeld(marks) {
		marks.Lagging = []watermark.Span{{Timestamp: marks.GetLowest()}} // The mark outlasts the purges of the spans' bounds.
		suffix := "/" + formatTimestamp(hlc.Timestamp(elapsed))
		service.writeMark(partialMarkPrefix, marks.Base, suffix, shardpb.MustMarshal(directorypb.NewWatermarks(marks)), written)
	}
}

func (service *Service) writeMark(prefix string, watermark hlc.Timestamp, suffix string, value []byte, written runningTime) {
	watermark = min(watermark, service.options.Clock.GetPhysicalTime())
	if watermark <= max(service.markedThrough[prefix], hlc.MinValidTimestamp) {
		return
	}
	key := []byte(prefix + formatTimestamp(watermark) + suffix)
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: value}}, Precondition: &pb.Precondition{Key: key, IfAbsent: true}}
	service.serve(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error == nil {
			service.runningTime = written
		}
		if response.Error == nil || response.Error.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			service.markedThrough[prefix] = max(service.markedThrough[prefix], watermark)
		}
	})
}

func (service *Service) expireRows(elapsed time.Duration) {
	serve := service.serve
	serve(&pb.Request{Get: &pb.GetRequest{Key: []byte(expiredKey)}}, func(response *pb.Response) {
		if response.Error != nil {
			return
		}
		previous := response.Get.Row
		scan := service.makeMarkScan(makeSpanAfter(markPrefix, parseExpiryBounds(previous).complete))
		service.readPage(scan, func(marks []*pb.Row, _ *pb.Span, _ *pb.Error) {
			if expiredCount := service.countExpiredMarks(marks, elapsed); expiredCount > 0 {
				watermark := parseTimestamp(marks[expiredCount-1].Key[len(markPrefix):])
				service.confirmExpiry(marks[expiredCount-1], elapsed, func(isExpired bool) {
					limited := min(watermark, service.getExpiryLimit().GetLowest(), service.getClearedThrough())
					if isExpired && limited > parseExpiryBounds(previous).complete {
						service.expireThrough(limited, previous, func() { service.partialExpiry.startPass(elapsed) })
					} else if isExpired {
						service.partialExpiry.startPass(elapsed)
					}
				})
			} else {
				service.partialExpiry.startPass(elapsed)
			}
		})
	})
}

// getExpiryLimit returns watermarks that cover only the purges whose receipts may expire by an old mark, once they have left the backups. A mark
// does not show that older files have reappeared since: the retention then starts again with the second confirmation.
func (service *Service) getExpiryLimit() watermark.Map {
	directory, bound := service.options.Directory, service.options.Clock.GetPhysicalTime().Add(-service.options.GetRetention())
	limit := watermark.ComputeMin(directory.GetWatermarks(), watermark.Map{Base: service.getRepositoryLimit()})
	for _, regression := range directory.ListEndedRegressions() {
		if hlc.Timestamp(regression.EndTimestamp) > bound {
			limit = watermark.ComputeMin(limit, watermark.Map{Base: hlc.Timestamp(regression.ErasedThrough)})
		}
	}
	return limit
}

// makeMarkScan selects the first marks in span, except those from before a restore, which describe an empty cluster.
func (service *Service) makeMarkScan(span keyspan.Span) *pb.ScanRequest {
	return &pb.ScanRequest{Span: pb.NewSpan(span), Limit: marksPerDeadline, WrittenAfter: uint64(service.backups.GetRestoreTimestamp())}
}

// confirmExpiry reports whether mark has expired by the directory's current retention, of which this node's copy may be old.
// The caller has already read the row at expiredKey, so a later change of the retention fails its removals.
func (service *Service) confirmExpiry(mark *pb.Row, elapsed time.Duration, done func(isExpired bool)) {
	service.options.SyncRetention(func(failure *pb.Error) {
		service.backups.SyncBackupState(func(backupFailure *pb.Error) {
			done(failure == nil && backupFailure == nil && service.countExpiredMarks([]*pb.Row{mark}, elapsed) > 0)
		})
	})
}

// FenceExpiry replaces the row at expiredKey, so that no removal that an earlier retention allowed can still commit.
func (service *Service) FenceExpiry(done func(*pb.Error)) { service.RaiseExpiryBound(0, done) }

// RaiseExpiryBound replaces the row at expiredKey by one that covers the receipts through commit.
func (store rowStore) RaiseExpiryBound(commit hlc.Timestamp, done func(*pb.Error)) {
	store.getRow(expiredKey, func(row *pb.Row, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		bounds := parseExpiryBounds(row)
		bounds.partial = max(bounds.partial, commit)
		store.writeRows(bounds.makeWrite(row), func(failure *pb.Error) {
			if failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED { // A pass may continue from its own write.
				store.RaiseExpiryBound(commit, done)
			} else {
				done(failure)
			}
		})
	})
}

// expireThrough removes no row of a receipt that committed above watermark. previous is the row at expiredKey, or nil.
func (service *Service) expireThrough(watermark hlc.Timestamp, previous *pb.Row, done func()) {
	if service.isExpiring {
		return
	}
	service.isExpiring = true
	service.findExpiryCutoff(watermark, func(cutoff hlc.Timestamp, failure *pb.Error) {
		if service.isExpiring = false; failure == nil {
			request := &pb.Request{Write: makeExpiration(watermark, cutoff, previous)}
			service.serve(request, func(*pb.Response) { done() })
		}
	})
}

// countExpiredMarks returns the number of marks through the last one that was reached a retention ago.
// The wall clock and elapsed, the running time, must agree on that.
func (service *Service) countExpiredMarks(marks []*pb.Row, elapsed time.Duration) (count int) {
	retention := service.options.GetRetention()
	bound := service.options.Clock.GetPhysicalTime().Add(-retention)
	for index, mark := range marks {
		if hlc.Timestamp(mark.Timestamp) <= bound && elapsed-parseRunningTime(mark) >= retention {
			count = index + 1
		}
	}
	return count
}

// expiryBounds are the watermarks of the last range delete, and of the last removal of single receipts.
type expiryBounds struct{ complete, partial hlc.Timestamp }

// parseExpiryBounds takes the row at expiredKey, or nil.
func parseExpiryBounds(row *pb.Row) expiryBounds {
	complete, partial, _ := bytes.Cut(row.GetValue(), []byte("/"))
	return expiryBounds{parseTimestamp(complete), parseTimestamp(partial)}
}

// makeWrite returns a write that replaces previous, the row at expiredKey or nil, with bounds. Every removal is part
// of such a write, so the bounds never decrease, and a delayed removal cannot delete a name that has been used again.
func (bounds expiryBounds) makeWrite(previous *pb.Row) *pb.WriteRequest {
	key := []byte(expiredKey)
	return &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: key, Value: []byte(formatTimestamp(bounds.complete) + "/" + formatTimestamp(bounds.partial))}},
		Precondition: &pb.Precondition{Key: key, IfAbsent: previous == nil, IfTimestamp: previous.GetTimestamp()},
	}
}

// makeExpiration returns the write that removes the rows written at or before cutoff, which is at most watermark.
// previous is the row at expiredKey, or nil.
func makeExpiration(watermark, cutoff hlc.Timestamp, previous *pb.Row) *pb.WriteRequest {
	write := expiryBounds{watermark, parseExpiryBounds(previous).partial}.makeWrite(previous)
	write.RangeDeletes, write.Cutoff = []*pb.Span{pb.NewSpan(makePrefixSpan(rowPrefix))}, uint64(cutoff)
	return write
}
