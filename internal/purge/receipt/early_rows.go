package receipt

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// makeEarlyRows returns the copies that the span rows among rows need if they were written at rowTimestamp.
//
// A search selects span rows by their own timestamps. Those exceed the purge's commit timestamp, unless its shard was
// ahead of the clocks. Such a row gets a copy under earlyPrefix, which every search reads.
func makeEarlyRows(rows []*pb.Mutation, rowTimestamp hlc.Timestamp) (earlyRows []*pb.Mutation) {
	for _, row := range rows {
		if !bytes.HasPrefix(row.Key, []byte(spanPrefix)) {
			continue
		}
		if rowTimestamp < getCommitTimestamp(getPurgeID(row.Key)) {
			key := earlyPrefix + getPartID(row.Key)
			earlyRows = append(earlyRows, &pb.Mutation{Key: []byte(key), Value: row.Value})
		}
	}
	return earlyRows
}

// markUncheckedReceipts stores uncheckedThroughKey unless it exists. No publisher writes a row before that.
func (service *Service) markUncheckedReceipts(done func(*pb.Error)) {
	service.findLastRow(pb.NewSpan(makePrefixSpan(legacyPartition)), func(newest *pb.Row, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		var commit hlc.Timestamp
		if newest != nil {
			commit = getCommitTimestamp(getPurgeID(newest.Key))
		}
		key := []byte(uncheckedThroughKey)
		service.serve(&pb.Request{Write: &pb.WriteRequest{
			Mutations:    []*pb.Mutation{{Key: key, Value: []byte(formatTimestamp(commit))}},
			Precondition: &pb.Precondition{Key: key, IfAbsent: true},
		}}, func(response *pb.Response) {
			if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
				done(nil)
			} else {
				done(response.Error)
			}
		})
	})
}
