package simulation

import (
	"slices"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// restoreOracle judges the rows of a restored cluster by the calls of the source's clients, without reading a base or a change file.
// It turns them into reads of the source at the restored time, for the checker.
type restoreOracle struct {
	source   *scenario
	restored uint64
	// laterPurges are those that the restore must apply.
	laterPurges []*pb.Purge
}

// newRestoreOracle takes from the ledger only its timestamp, and the purges that no client has seen acknowledged through that.
func (scenario *scenario) newRestoreOracle(model *backupModel, restored uint64) *restoreOracle {
	oracle := &restoreOracle{source: scenario, restored: restored}
	for _, write := range scenario.history.acknowledged {
		if isPurge := len(write.RangeDeletes) > 0 || write.SealName != ""; isPurge && write.Commit <= model.State.Summary.LedgerTimestamp {
			oracle.laterPurges = append(oracle.laterPurges, convertToPurge(write))
		}
	}
	for _, receipt := range model.receipts {
		if !slices.ContainsFunc(oracle.laterPurges, func(purge *pb.Purge) bool { return isSamePurge(purge, receipt) }) {
			oracle.laterPurges = append(oracle.laterPurges, receipt.ToPurge())
		}
	}
	oracle.laterPurges = slices.DeleteFunc(oracle.laterPurges, func(purge *pb.Purge) bool {
		return purge.CommitTimestamp <= restored || slices.ContainsFunc(model.receipts, func(receipt *shardpb.Receipt) bool {
			return isSamePurge(purge, receipt) && slices.Contains(model.namedIDs, receipt.GetPurgeID())
		})
	})
	return oracle
}

// isSamePurge also compares the keys, because two purges can commit at one timestamp.
func isSamePurge(purge *pb.Purge, receipt *shardpb.Receipt) bool {
	isSameSpan := func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) }
	return purge.CommitTimestamp == receipt.CommitTimestamp && (len(purge.Spans) == 0 || purge.Cutoff == receipt.Cutoff) &&
		slices.EqualFunc(shardpb.MergeSpans(purge.ListCoveredSpans()), shardpb.MergeSpans(receipt.ToPurge().ListCoveredSpans()), isSameSpan)
}

// findCutoff returns the highest origin of a row of key that one of purges removes.
func findCutoff(purges []*pb.Purge, key string) (cutoff uint64) {
	for _, purge := range purges {
		if slices.ContainsFunc(purge.Keys, func(listed []byte) bool { return string(listed) == key }) {
			cutoff = max(cutoff, purge.CommitTimestamp)
		} else if purge.OverlapsSpan(keyspan.FromKey([]byte(key))) {
			cutoff = max(cutoff, purge.Cutoff)
		}
	}
	return cutoff
}

// recordRows takes the result of a read of span at timestamp in the restored cluster.
func (oracle *restoreOracle) recordRows(span keyspan.Span, timestamp uint64, rows []checker.Row) {
	source, sourceTimestamp := oracle.source, min(timestamp, oracle.restored)
	purges := slices.DeleteFunc(slices.Clone(oracle.laterPurges), func(purge *pb.Purge) bool { return purge.CommitTimestamp > timestamp })
	var purgedSpans []keyspan.Span
	for _, purge := range purges {
		for _, covered := range purge.ListCoveredSpans() {
			purgedSpans = append(purgedSpans, covered.GetKeySpan())
		}
	}
	readSpans := subtractSpans(span, purgedSpans)
	for _, row := range rows {
		if cutoff := findCutoff(purges, row.Key); cutoff != 0 {
			require.Greater(source.t, row.Timestamp, cutoff, "a read at %d has a purged row of %q", timestamp, row.Key)
			readSpans = append(readSpans, keyspan.FromKey([]byte(row.Key)))
		}
	}
	for _, read := range readSpans {
		source.history.reads = append(source.history.reads, checker.Read{
			StartTime: source.getTime(), EndTime: source.getTime(), Span: convertSpan(pb.NewSpan(read)), Timestamp: sourceTimestamp,
			Rows: slices.DeleteFunc(slices.Clone(rows), func(row checker.Row) bool { return !read.ContainsKey([]byte(row.Key)) }),
		})
	}
	source.counts["checked: restored rows against calls"] += uint64(len(rows))
	oracle.requireUncoveredPuts(span, sourceTimestamp, purges, rows)
}

// requireUncoveredPuts covers the keys that recordRows cannot give the checker: those without a row in the span of one of purges.
func (oracle *restoreOracle) requireUncoveredPuts(span keyspan.Span, timestamp uint64, purges []*pb.Purge, rows []checker.Row) {
	history := &oracle.source.history
	for _, write := range history.acknowledged {
		for _, put := range write.Mutations {
			key, cutoff := []byte(put.Key), findCutoff(purges, put.Key)
			mayRemove := func(other *checker.Write) bool {
				mayFollow := other.Outcome == checker.OutcomeUnknown ||
					other.Outcome == checker.OutcomeAcknowledged && write.Commit <= other.Commit && other.Commit <= timestamp
				return mayFollow && convertToPurge(other).OverlapsSpan(keyspan.FromKey(key))
			}
			if put.IsDelete || cutoff == 0 || write.Commit <= cutoff || write.Commit > timestamp || !span.ContainsKey(key) ||
				slices.ContainsFunc(history.writes, mayRemove) {
				continue
			}
			oracle.source.counts["checked: restored rows above a later cutoff"]++
			require.True(oracle.source.t, slices.ContainsFunc(rows, func(row checker.Row) bool { return row.Key == put.Key }),
				"the restore lacks the put of %q at %d, above the cutoff %d", put.Key, write.Commit, cutoff)
		}
	}
}

// subtractSpans returns the parts of span outside removed.
func subtractSpans(span keyspan.Span, removed []keyspan.Span) []keyspan.Span {
	remaining := []keyspan.Span{span}
	for _, next := range removed {
		var parts []keyspan.Span
		for _, part := range remaining {
			for _, outside := range next.ListKeysOutside() {
				if part.Overlaps(outside) {
					parts = append(parts, part.Intersect(outside))
				}
			}
		}
		remaining = parts
	}
	return remaining
}

// requireConsistency runs the checker on the source's history with the recorded rows.
func (oracle *restoreOracle) requireConsistency() {
	require.Empty(oracle.source.t, checker.Check(oracle.source.history.export()).Violations)
}
