package receipt

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Up to release 0.9.0, restores and successors stored some of the ledger's receipts without their names.
// The directory's leader restores those names once.

// namesRepairedKey never expires. It exists once a nameRepair is complete.
const namesRepairedKey = "purge-names-repaired"

// nameRepair is the pass over all receipts. After a failure, the next period starts it again.
type nameRepair struct {
	service *Service
	// isStarted is set while a pass runs, and after one is complete.
	isStarted bool
}

func (repair *nameRepair) startPass() {
	service, directory := repair.service, repair.service.options.Directory
	hasCopiedReceipts := service.backups.GetRestoreTimestamp() != 0 || len(directory.GetRecoveries()) > 0
	if repair.isStarted || !hasCopiedReceipts {
		return
	}
	repair.isStarted = true
	service.getRow(namesRepairedKey, func(marker *pb.Row, failure *pb.Error) {
		if !repair.stopIfFailed(failure) && marker == nil {
			repair.visitReceipts(pb.NewSpan(keyspan.FromPrefix([]byte(receiptPrefix))))
		}
	})
}

func (repair *nameRepair) stopIfFailed(failure *pb.Error) bool {
	repair.isStarted = failure == nil
	return failure != nil
}

// visitReceipts continues with the receipt rows in span, which is nil at the end.
func (repair *nameRepair) visitReceipts(span *pb.Span) {
	service := repair.service
	if span == nil {
		write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(namesRepairedKey)}}}
		service.writeRows(write, func(failure *pb.Error) { repair.stopIfFailed(failure) })
		return
	}
	service.readPage(&pb.ScanRequest{Span: span}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		if repair.stopIfFailed(failure) {
			return
		}
		var receipts []*shardpb.Receipt
		for _, row := range rows {
			if part := new(shardpb.Receipt); isFirstPart(row.Key) && part.UnmarshalVT(row.Value) == nil {
				receipts = append(receipts, part)
			}
		}
		service.RestoreNames(receipts, nil, func(failure *pb.Error) {
			if !repair.stopIfFailed(failure) {
				repair.visitReceipts(remaining)
			}
		})
	})
}
