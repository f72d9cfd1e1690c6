package receipt

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// repairedKey never expires. It has the number of recoveries after which recoveryRepair has last finished.
const repairedKey = "purge-repaired"

// recoveryRepair makes the rows agree with each other after a recovery. That can give up the end of each system shard's log,
// and so any part of a write that crossed shards.
//
//   - A receipt whose span rows or name were lost gets them again. A lookup would miss it otherwise.
//   - The expiry bounds cover every removal that some shard has kept.
//
// Span rows and names without a receipt need nothing: lookups ignore them, as they do after an expiry.
// Every step is idempotent, so several nodes may run it at once.
type recoveryRepair struct {
	rowStore
	recoveries recovery.History
	isComplete bool
	// waiters is not empty while an attempt runs.
	waiters []func(*pb.Error)
}

func newRecoveryRepair(serve func(*pb.Request, func(*pb.Response)), recoveries recovery.History) recoveryRepair {
	return recoveryRepair{rowStore: rowStore{serve}, recoveries: recoveries, isComplete: !slices.ContainsFunc(recoveries, mayDivideWrites)}
}

func mayDivideWrites(plan *recovery.Plan) bool { return plan.HasSystemShards() }

func (repair *recoveryRepair) waitUntilComplete(done func(*pb.Error)) {
	if repair.isComplete {
		done(nil)
		return
	}
	repair.waiters = append(repair.waiters, done)
	if len(repair.waiters) == 1 {
		repair.startAttempt()
	}
}

func (repair *recoveryRepair) finishAttempt(failure *pb.Error) {
	if failure != nil {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "check the receipts after a recovery: %s", failure.Message)
	}
	waiters := repair.waiters
	repair.isComplete, repair.waiters = failure == nil, nil
	for _, waiter := range waiters {
		waiter(failure)
	}
}

// stopIfFailed ends the attempt unless failure is nil, and reports whether it did.
func (repair *recoveryRepair) stopIfFailed(failure *pb.Error) bool {
	if failure != nil {
		repair.finishAttempt(failure)
	}
	return failure != nil
}

func (repair *recoveryRepair) startAttempt() {
	marker := &pb.Mutation{Key: []byte(repairedKey), Value: []byte(strconv.Itoa(len(repair.recoveries)))}
	repair.getRow(repairedKey, func(row *pb.Row, failure *pb.Error) {
		if failure != nil || bytes.Equal(row.GetValue(), marker.Value) {
			repair.finishAttempt(failure)
			return
		}
		var expiredThrough uint64
		var scans []*pb.ScanRequest
		for _, plan := range repair.recoveries { // The last recovery may have given up the repairs after the earlier ones.
			if mayDivideWrites(plan) {
				expiredThrough, scans = max(expiredThrough, plan.SystemCutoff), append(scans, makeRepairScans(plan)...)
			}
		}
		repair.checkReceipts(scans, func() {
			repair.RaiseExpiryBound(hlc.Timestamp(expiredThrough), func(failure *pb.Error) {
				if !repair.stopIfFailed(failure) {
					repair.writeRows(&pb.WriteRequest{Mutations: []*pb.Mutation{marker}}, repair.finishAttempt)
				}
			})
		})
	})
}

// makeRepairScans selects the receipt rows of the writes that plan may have given up in part.
func makeRepairScans(plan *recovery.Plan) (scans []*pb.ScanRequest) {
	for _, partition := range listPartitions() {
		scans = append(scans, &pb.ScanRequest{Span: pb.NewSpan(keyspan.Span{
			Start: []byte(partition), End: makeSpanAfter(partition, hlc.Timestamp(plan.StartTimestamp)).Start,
		}), WrittenAfter: plan.SystemResolvedThrough})
	}
	return scans
}

func (repair *recoveryRepair) checkReceipts(scans []*pb.ScanRequest, onChecked func()) {
	if len(scans) == 0 {
		onChecked()
		return
	}
	repair.readPage(scans[0], func(parts []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		expected, err := makeIndexRows(parts)
		if repair.stopIfFailed(cmp.Or(failure, convertDecodeError(err))) {
			return
		}
		scans[0] = &pb.ScanRequest{Span: remaining, WrittenAfter: scans[0].WrittenAfter}
		if remaining == nil {
			scans = scans[1:]
		}
		repair.restoreIndexRows(expected, func() { repair.checkReceipts(scans, onChecked) })
	})
}

// makeIndexRows returns the span rows and the names of the receipt rows parts.
func makeIndexRows(parts []*pb.Row) (rows []*pb.Mutation, _ error) {
	for _, row := range parts {
		var part shardpb.Receipt
		err := part.UnmarshalVT(row.Value)
		if err != nil {
			return nil, err
		}
		rows = append(rows, makeSpanRow(getPartID(row.Key), &part))
		if part.Name != "" && isFirstPart(row.Key) {
			rows = append(rows, &pb.Mutation{Key: NameRow.MakeKey(part.Name), Value: []byte(part.GetPurgeID())})
		}
	}
	return rows, nil
}

// restoreIndexRows writes those of expected that are absent or outdated.
func (repair *recoveryRepair) restoreIndexRows(expected []*pb.Mutation, onRestored func()) {
	var keys [][]byte
	for _, row := range expected {
		keys = append(keys, row.Key)
	}
	repair.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		if repair.stopIfFailed(failure) {
			return
		}
		repair.sendWrites(planIndexWrites(expected, rows), func(failure *pb.Error) {
			if failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
				repair.restoreIndexRows(expected, onRestored)
			} else if !repair.stopIfFailed(failure) {
				onRestored()
			}
		})
	})
}

// planIndexWrites compares expected with the stored rows of its keys. A name belongs to its newest receipt.
func planIndexWrites(expected []*pb.Mutation, stored []*pb.Row) (writes []*pb.WriteRequest) {
	rowsByKey := map[string]*pb.Row{}
	for _, row := range stored {
		rowsByKey[string(row.Key)] = row
	}
	spanRows := new(pb.WriteRequest)
	for _, row := range expected {
		switch actual := rowsByKey[string(row.Key)]; {
		case !isNameRow(row) && actual == nil:
			spanRows.Mutations = append(spanRows.Mutations, row)
		case !isNameRow(row):
			spanRows.Mutations = append(spanRows.Mutations, makeEarlyRows([]*pb.Mutation{row}, hlc.Timestamp(actual.Timestamp))...)
		case bytes.Compare(actual.GetValue(), row.Value) < 0:
			precondition := &pb.Precondition{Key: row.Key, IfAbsent: actual == nil, IfTimestamp: actual.GetTimestamp()}
			writes = append(writes, &pb.WriteRequest{Mutations: []*pb.Mutation{row}, Precondition: precondition})
		}
	}
	if len(spanRows.Mutations) > 0 {
		writes = append(writes, spanRows)
	}
	return writes
}

func (repair *recoveryRepair) sendWrites(writes []*pb.WriteRequest, done func(*pb.Error)) {
	if len(writes) == 0 {
		done(nil)
		return
	}
	repair.writeRows(writes[0], func(failure *pb.Error) {
		if failure != nil {
			done(failure)
		} else {
			repair.sendWrites(writes[1:], done)
		}
	})
}
