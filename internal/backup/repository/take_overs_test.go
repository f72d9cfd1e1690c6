package repository

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const minute = hlc.Timestamp(time.Minute)

// recordTakeOver makes the next cluster the writer. restored is nil for a recovery.
func (writer *testWriter) recordTakeOver(previousEnd hlc.Timestamp, restored *backuppb.RestoredState) {
	catalog, previousID := writer.loadCatalog(), writer.State.Summary.WriterClusterId
	catalog.TakeOvers = append(catalog.TakeOvers, &backuppb.TakeOver{
		WriterClusterId: previousID + 1, PreviousWriterClusterId: previousID, PreviousEndTimestamp: uint64(previousEnd), Restored: restored,
	})
	writer.appendSegment(&backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: previousID + 1}, Catalog: catalog})
}

// describeDefault returns the versions of a restore without a timestamp, or "refused".
func (writer *testWriter) describeDefault(allowsStale bool) (description string) {
	_, err := writer.AddChangeFiles(0)
	require.NoError(writer, err)
	plan, failure := MakePlan(writer.State.Catalog, &pb.RestoreSource{AllowStale: allowsStale})
	if failure != nil || writer.CheckDefaultPlan(plan, allowsStale) != nil {
		return "refused"
	}
	description, err = writer.describePlan(plan, RowQuery{MaxChangeBytes: 1 << 20})
	require.NoError(writer, err)
	return description
}

func TestDefaultRestoreNeverHasAbandonedHistory(t *testing.T) {
	const start = 2 * minute
	for name, test := range map[string]struct {
		takeOver func(*testWriter)
		// Each has the result without and with allow_stale: before the new writer's first base, and with that of the lower keys.
		withoutBase, withLowerBase [2]string
	}{
		"a restore": {
			func(writer *testWriter) {
				writer.recordTakeOver(minute, &backuppb.RestoredState{Timestamp: 25, RowsTimestamp: uint64(start)})
			},
			[2]string{"a@20 b@130 x@20 y@130", "a@20 b@130 x@20 y@130"}, [2]string{"a@7 b@130 x@20 y@130", "a@7 b@130 x@20 y@130"},
		},
		"a restore with a stale span": {
			func(writer *testWriter) {
				stale := []*pb.StaleSpan{{Span: pb.NewSpan(keyspan.Span{Start: []byte("w"), End: []byte("y")}), Timestamp: 15}}
				writer.recordTakeOver(minute, &backuppb.RestoredState{Timestamp: 25, StaleSpans: stale, RowsTimestamp: uint64(start)})
			},
			[2]string{"a@20 b@130 x@5 y@130", "a@20 b@130 x@5 y@130"}, [2]string{"a@7 b@130 x@5 y@130", "a@7 b@130 x@5 y@130"},
		},
		"a recovery": {
			func(writer *testWriter) { writer.recordTakeOver(minute, nil) },
			[2]string{"refused", "a@30 x@30"}, [2]string{"refused", "a@7 b@130 x@30"},
		},
		"no record": {(*testWriter).takeOver, [2]string{"refused", "refused"}, [2]string{"refused", "refused"}},
	} {
		t.Run(name, func(t *testing.T) {
			writer := newTestWriter(t)
			writer.writeBase(allKeys, 10, makePut("a", 5), makePut("x", 5))
			writer.writeChanges(allKeys, []hlc.Timestamp{10, minute}, makePut("a", 20), makePut("x", 20), makePut("a", 30), makePut("x", 30))
			test.takeOver(writer)
			commit := start + minute
			writer.writeChanges(allKeys, []hlc.Timestamp{start, commit + minute}, makePut("b", commit), makePut("y", commit))
			requireResults := func(expected [2]string) {
				for index, allowsStale := range []bool{false, true} {
					require.Equal(t, expected[index], strings.ReplaceAll(writer.describeDefault(allowsStale), fmt.Sprint(uint64(commit)), "130"))
				}
			}
			requireResults(test.withoutBase)
			writer.writeBase(lowerKeys, start+1, makePut("a", 7))
			requireResults(test.withLowerBase)
		})
	}
}

func TestRestoreThatNeverServedLeavesTheDefaultTime(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10, makePut("a", 5))
	writer.writeChanges(allKeys, []hlc.Timestamp{10, 40}, makePut("a", 30))
	writer.recordTakeOver(40, &backuppb.RestoredState{Timestamp: 10})
	require.Equal(t, "a@30", writer.describeDefault(false))
}

func TestContinuedRestoreReadsNoRolledBackFileAndExpiresWithItsBase(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10, makePut("a", 5))
	names := writer.writeChanges(allKeys, []hlc.Timestamp{10, 20, 40}, makePut("a", 30))
	writer.recordTakeOver(40, &backuppb.RestoredState{Timestamp: 20, RowsTimestamp: 50})
	writer.writeChanges(allKeys, []hlc.Timestamp{50, 70}, makePut("b", 55), makePut("c", 65))
	writer.recordTakeOver(70, &backuppb.RestoredState{Timestamp: 60, RowsTimestamp: 80})
	writer.writeChanges(allKeys, []hlc.Timestamp{80, 90}, makePut("d", 85))
	writer.memory.Files[names[1].getPath()] = []byte("damaged")
	require.Equal(t, "a@5 b@55 d@85", writer.describeDefault(false))
	require.Equal(t, []string{"1: 10-40", "2: 50-70", "3: 80-90"}, writer.describePeriods())

	writer.appendSegment(&backuppb.Segment{Expiries: writer.ListExpiries(new(ExpiredFiles), 40)})
	require.Equal(t, "refused", writer.describeDefault(true))
	require.Len(t, writer.State.Catalog.TakeOvers, 1)
}

func TestStaleRestoreGivesHealthySpansOneTimeAndKeepsItsPlan(t *testing.T) {
	writer, bounds := newTestWriter(t), []string{"", "f", "m", ""}
	writer.writeBase(allKeys, 10)
	var spans []keyspan.Span
	for index, end := range []hlc.Timestamp{minute + 2, minute, 20} {
		spans = append(spans, keyspan.Span{Start: []byte(bounds[index]), End: []byte(bounds[index+1])})
		writer.writeChanges(spans[index], []hlc.Timestamp{10, end})
	}
	plan, failure := writer.makePlan(&pb.RestoreSource{AllowStale: true})
	require.Nil(t, failure)
	require.EqualValues(t, minute, plan.Timestamp)
	require.Len(t, plan.StaleSpans, 1)

	writer.writeChanges(allKeys, []hlc.Timestamp{10, 2 * minute})
	repeated, failure := RepeatPlan(writer.loadCatalog(), allKeys, plan.Timestamp, plan.StaleSpans)
	require.Nil(t, failure)
	require.Equal(t, fmt.Sprint(plan.StaleSpans), fmt.Sprint(repeated.StaleSpans))
}

// Release 0.11.0 could write such a base right after a recovery.
func TestBaseBelowTheStartOfItsWriterIsIgnored(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10, makePut("a", 5))
	writer.writeChanges(allKeys, []hlc.Timestamp{10, minute}, makePut("a", 20))
	writer.recordTakeOver(minute, nil)
	expected := ComputeCoverage(writer.loadCatalog(), allKeys).Periods
	writer.writeBase(allKeys, 15, makePut("a", 5))
	require.Equal(t, fmt.Sprint(expected), fmt.Sprint(ComputeCoverage(writer.loadCatalog(), allKeys).Periods))
	require.Equal(t, "a@20", writer.describeDefault(true))
}
