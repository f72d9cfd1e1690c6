package receipt

import (
	"crypto/sha256"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// unreplacedPrefix is followed by the ID of a policy's purge that no replacement has examined. The row is empty.
	unreplacedPrefix = rowPrefix + "policy-queue/"
	// latestPrefix is followed by POLICY_ID/SPAN_HASH. The value is the latest erased shardpb.Receipt of that policy and span.
	latestPrefix = rowPrefix + "policy-latest/"
	// replacementPageLength keeps the rows of one page, with the longest keys, within the limits of a read and a write.
	replacementPageLength = pb.MaxPreconditionCount
)

// replacement is one pass that leaves each policy one erased receipt for each span. That receipt has the highest cutoff
// and commit timestamp, so it covers every row that the others do. A receipt that a hold delays expires like any other.
type replacement struct {
	service  *Service
	progress *Progress
}

// startReplacement runs on the directory's leader. Each step is idempotent, so a failure is left to the next period.
func (service *Service) startReplacement() {
	directory := service.options.Directory
	if service.isReplacing {
		return
	}
	service.isReplacing = true
	through := min(directory.GetWatermarks().Base, service.getRepositoryLimit())
	queued := keyspan.Span{Start: []byte(unreplacedPrefix), End: makeSpanAfter(unreplacedPrefix, through).Start}
	(&replacement{service: service}).replacePage(pb.NewSpan(queued))
}

func (pass *replacement) replacePage(span *pb.Span) {
	service := pass.service
	service.readPage(&pb.ScanRequest{Span: span, Limit: replacementPageLength}, func(queued []*pb.Row, remaining *pb.Span, _ *pb.Error) {
		proceed := func(failure *pb.Error) {
			service.isReplacing = failure == nil && remaining != nil
			if service.isReplacing {
				pass.replacePage(remaining)
			}
		}
		switch {
		case len(queued) == 0:
			service.isReplacing = false
		case pass.progress == nil:
			service.GetProgress(func(progress *Progress, failure *pb.Error) {
				pass.progress, remaining = progress, span
				proceed(failure)
			})
		default:
			pass.replaceQueued(queued, proceed)
		}
	})
}

func (pass *replacement) replaceQueued(queued []*pb.Row, done func(*pb.Error)) {
	write := new(pb.WriteRequest)
	var partKeys [][]byte
	for _, row := range queued {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: row.Key, Delete: true})
		partKeys = append(partKeys, MakePartKey(string(row.Key[len(unreplacedPrefix):])+"/0000"))
	}
	pass.readErased(partKeys, func(receipts []*shardpb.Receipt, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		var latestKeys [][]byte
		for _, receipt := range receipts {
			latestKeys = append(latestKeys, []byte(makeLatestKey(receipt)))
		}
		pass.readErased(latestKeys, func(previous []*shardpb.Receipt, failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			addReplacements(write, append(previous, receipts...))
			pass.service.writeRows(write, done)
		})
	})
}

// readErased calls done with those receipts in the rows at keys whose state is erased.
func (pass *replacement) readErased(keys [][]byte, done func([]*shardpb.Receipt, *pb.Error)) {
	pass.service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		var receipts []*shardpb.Receipt
		var markKeys [][]byte
		for _, row := range rows {
			if receipt := new(shardpb.Receipt); receipt.UnmarshalVT(row.Value) == nil {
				receipts, markKeys = append(receipts, receipt), append(markKeys, pass.progress.listNeededKeys(receipt.ToPurge())...)
				for _, kind := range markKinds {
					markKeys = append(markKeys, []byte(kind.prefix+receipt.GetPurgeID()))
				}
			}
		}
		pass.service.getRows(markKeys, func(marks []*pb.Row, failure *pb.Error) {
			progress, erased := pass.progress.addStoredStates(marks), receipts[:0]
			for _, receipt := range receipts {
				purge := receipt.ToPurge()
				progress.DescribeErasure(purge)
				isMarked := progress.hasRow[undonePrefix+purge.Id] || progress.hasRow[givenUpPrefix+purge.Id]
				isInBackups := len(purge.Backups) > 0 && !purge.Backups[0].IsDetached // A detached repository never expires.
				if purge.State == pb.PurgeState_PURGE_STATE_ERASED && !isMarked && !isInBackups {
					erased = append(erased, receipt)
				}
			}
			done(erased, failure)
		})
	})
}

func makeLatestKey(receipt *shardpb.Receipt) string {
	hash := sha256.Sum256(shardpb.MustMarshal(receipt.Spans[0]))
	return fmt.Sprintf("%s%s/%x", latestPrefix, receipt.PolicyId, hash[:16])
}

// addReplacements makes write remove the receipts which another of them covers, and record the latest ones.
// It fails if one of those has been marked undone since it was read, because a load that exempts it would know none of them.
func addReplacements(write *pb.WriteRequest, receipts []*shardpb.Receipt) {
	latestByKey := map[string]*shardpb.Receipt{}
	for _, receipt := range receipts {
		if key := makeLatestKey(receipt); receipt.CommitTimestamp > latestByKey[key].GetCommitTimestamp() {
			latestByKey[key] = receipt
		}
	}
	isPlanned := map[string]bool{}
	for _, receipt := range receipts {
		key, purgeID := makeLatestKey(receipt), receipt.GetPurgeID()
		switch latest := latestByKey[key]; {
		case isPlanned[purgeID]:
		case latest.GetPurgeID() == purgeID:
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte(key), Value: shardpb.MustMarshal(receipt)})
			write.Preconditions = append(write.Preconditions, &pb.Precondition{Key: []byte(undonePrefix + purgeID), IfAbsent: true})
		case receipt.Cutoff <= latest.Cutoff:
			partID := purgeID + "/0000"
			removedKeys := append([][]byte{MakePartKey(partID), makeSpanRow(partID, receipt).Key, []byte(earlyPrefix + partID)}, listStateKeys(purgeID)...)
			for _, removed := range removedKeys {
				write.Mutations = append(write.Mutations, &pb.Mutation{Key: removed, Delete: true})
			}
		}
		isPlanned[purgeID] = true
	}
}
