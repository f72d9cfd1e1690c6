package backup

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
)

// A receipt has only the deletes of its batch. A restore applies those of a later batch nevertheless, because "purge wait"
// may have confirmed them, and loses its puts like any later write.

const maxListedBatchCount = 100

// listPartialBatches blocks. It sets the partial batches of restore, whose source has its timestamp and no names.
func (source *source) listPartialBatches(restore *pb.Restore, plan *repository.Plan) error {
	exact := &pb.Restore{Source: restore.Source, StaleSpans: plan.StaleSpans} // Those of restore are limited.
	var purgeIDs []string
	err := source.VisitReceipts(exact.GetLowestTimestamp(), func(next *backuppb.LedgerReceipt) {
		purge := next.Receipt.ToPurge()
		if mayHavePuts(next) && exact.IsLaterPurge(purge) && !slices.Contains(restore.Source.UndonePurges, purge.Id) {
			purgeIDs = append(purgeIDs, purge.Id)
		}
	})
	slices.Sort(purgeIDs)
	restore.PartialBatchCount, restore.PartialBatchIds = uint64(len(purgeIDs)), purgeIDs[:min(len(purgeIDs), maxListedBatchCount)]
	return addURL(source.url, err)
}

// mayHavePuts also holds if the claim's fingerprint covers more than the receipt's deletes, because below cluster version 4 nothing else shows puts.
func mayHavePuts(recorded *backuppb.LedgerReceipt) bool {
	receipt, claim := recorded.Receipt, new(purgepb.Claim)
	if receipt.HasPuts || claim.UnmarshalVT(recorded.Claim) != nil || !claim.BelongsTo(receipt.GetPurgeID()) {
		return receipt.HasPuts
	}
	deletes := &pb.WriteRequest{RangeDeletes: receipt.Spans, Purge: &pb.PurgeOptions{Seal: receipt.Seal}}
	for _, key := range receipt.Keys {
		deletes.Mutations = append(deletes.Mutations, &pb.Mutation{Key: key, Delete: true})
	}
	return !bytes.Equal(claim.Fingerprint, purgepb.ComputeFingerprint(deletes))
}

// MayHaveLostPuts reports whether a restore may have applied the receipt, but not the puts, of a batch that committed at commit.
func (service *Service) MayHaveLostPuts(commit hlc.Timestamp) bool {
	return slices.ContainsFunc(service.listLostPeriods(), func(period *backuppb.LostPeriod) bool {
		return period.StartTimestamp < uint64(commit) && uint64(commit) <= period.EndTimestamp
	})
}

// listLostPeriods returns one period for each restore that has led to this cluster.
func (service *Service) listLostPeriods() []*backuppb.LostPeriod {
	record := service.restore
	if record.GetRestore().GetState() != restoreComplete {
		return nil
	}
	own := &backuppb.LostPeriod{StartTimestamp: record.Restore.Source.Timestamp, EndTimestamp: record.Timestamp}
	for _, stale := range record.Restore.StaleSpans {
		own.StartTimestamp = min(own.StartTimestamp, stale.Timestamp)
	}
	return append(slices.Clip(record.EarlierLostPeriods), own)
}
