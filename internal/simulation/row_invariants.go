package simulation

import (
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard"
)

// The invariants of this file compare rows that no client may happen to read. They skip a read that meets a disk fault.

// storedRow is a row in a form that can be compared.
type storedRow struct {
	key, value string
	timestamp  hlc.Timestamp
}

// frozenRows are the rows of a merge's source at its freeze.
type frozenRows struct {
	mergeID   uint64
	timestamp hlc.Timestamp
	rows      []storedRow
}

// scanStoredRows returns the first rows of span. A negative limit means all.
func scanStoredRows(view *lsm.View, span keyspan.Span, timestamp hlc.Timestamp, reverse bool, limit int) (rows []storedRow, err error) {
	err = view.Scan(span, timestamp, reverse, func(key, value []byte, timestamp hlc.Timestamp) bool {
		rows = append(rows, storedRow{string(key), string(value), timestamp})
		return len(rows) != limit
	})
	return rows, err
}

// scanReplica returns the rows of span, unless the replica's tree cannot serve them.
func (local *durableCopy) scanReplica(span keyspan.Span, timestamp hlc.Timestamp) (_ []storedRow, isRead bool) {
	machine := local.replica.GetMachine()
	view := machine.GetTree().AcquireView()
	if view == nil {
		return nil, false
	}
	defer view.Release()
	if timestamp < max(view.GetGCThreshold(), machine.GetState().GetReadThreshold()) || !view.GetSpan().ContainsSpan(span) {
		return nil, false
	}
	rows, err := scanStoredRows(view, span, timestamp, false, -1)
	return rows, err == nil
}

// describeRowDifference names the first row in which two unequal lists differ.
func describeRowDifference(expected, actual []storedRow) string {
	index := 0
	for index < min(len(expected), len(actual)) && expected[index] == actual[index] {
		index++
	}
	formatRow := func(rows []storedRow) string {
		if index == len(rows) {
			return "none"
		}
		return fmt.Sprintf("%q at %d", rows[index].key, rows[index].timestamp)
	}
	return fmt.Sprintf("row %d is %s, expected %s", index, formatRow(actual), formatRow(expected))
}

// checkMergedRows checks that each replica that finishes a merge has the rows of the frozen source. previous may be nil.
func (cluster *cluster) checkMergedRows(local *durableCopy, previous *shard.State) {
	state := local.state.Applied
	merge := state.Merge
	switch {
	case state.IsFrozen() && (local.shard.frozenRows == nil || local.shard.frozenRows.mergeID < merge.Id):
		timestamp := hlc.Timestamp(merge.FreezeTimestamp)
		if rows, isRead := local.scanReplica(state.Descriptor.GetKeySpan(), timestamp); isRead {
			local.shard.frozenRows = &frozenRows{merge.Id, timestamp, rows}
		}
	case merge.GetPhase() == shard.MergeFinished && (previous == nil || previous.Merge.GetPhase() != shard.MergeFinished):
		source := cluster.replication.findShard(merge.Source.GetShardID())
		if source == nil || source.frozenRows == nil || source.frozenRows.mergeID != merge.Id {
			return
		}
		actual, isRead := local.scanReplica(merge.Source.GetKeySpan(), source.frozenRows.timestamp)
		if !isRead {
			return
		}
		cluster.counts["checked: merged rows"]++
		if expected := source.frozenRows.rows; !slices.Equal(expected, actual) {
			cluster.reportFailure("wrong merge: shard %d on node %d differs from the frozen shard %d: %s",
				local.shard.id, local.node, source.id, describeRowDifference(expected, actual))
		}
	}
}

// checkCachedPage checks that a page from the cache has the rows of a scan.
func (cluster *cluster) checkCachedPage(view *lsm.View, request *pb.ScanRequest, page *pb.ScanPage) {
	var decoded pb.ScanResponse
	if err := decoded.UnmarshalVT(page.EncodedRows); err != nil {
		cluster.reportFailure("wrong cached page: decode the rows for %v: %v", request, err)
		return
	}
	var actual []storedRow
	for _, row := range decoded.Rows {
		actual = append(actual, storedRow{string(row.Key), string(row.Value), hlc.Timestamp(row.Timestamp)})
	}
	expected, err := scanStoredRows(view, request.Span.GetKeySpan(), hlc.Timestamp(page.ReadTimestamp), request.Reverse, int(request.GetRowLimit()))
	if err != nil {
		return
	}
	if page.RemainingSpan != nil {
		expected = expected[:min(len(expected), len(actual))]
	}
	cluster.counts["checked: cached pages"]++
	if !slices.Equal(expected, actual) {
		cluster.reportFailure("wrong cached page: for %v at %d, %s", request, page.ReadTimestamp, describeRowDifference(expected, actual))
	}
}
