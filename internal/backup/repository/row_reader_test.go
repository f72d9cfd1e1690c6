package repository

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func makeDelete(key string, commit hlc.Timestamp) *rowblock.Record {
	return &rowblock.Record{Kind: rowblock.Delete, Key: []byte(key), Origin: commit, Commit: commit}
}

func makeRangeDelete(span keyspan.Span, cutoff, commit hlc.Timestamp) *rowblock.Record {
	return rowblock.MakeRangeDelete(tombstone.Tombstone{Span: span, Cutoff: cutoff, Commit: commit})
}

// describeVersions returns KEY@COMMIT for each version that a restore of timestamp writes, and -KEY@COMMIT for a point delete.
func (writer *testWriter) describeVersions(timestamp uint64, query RowQuery) (string, error) {
	plan, failure := MakePlan(writer.State.Catalog, &pb.RestoreSource{Timestamp: timestamp})
	require.Nil(writer, failure)
	return writer.describePlan(plan, query)
}

func (writer *testWriter) describePlan(plan *Plan, query RowQuery) (string, error) {
	var versions []string
	addVersion := func(record *rowblock.Record) {
		versions = append(versions, fmt.Sprintf("%s%s@%d", strings.Repeat("-", int(record.Kind)), record.Key, record.Commit))
	}
	for len(plan.Parts) > 0 {
		query.Part = plan.Parts[0]
		reader, err := writer.OpenRows(query)
		for records := []byte{0}; len(records) > 0 && err == nil; {
			records, err = reader.ReadRecords(1)
			err = cmp.Or(err, rowblock.VisitRecords(records, addVersion))
		}
		if err != nil {
			return "", err
		}
		if reader.Span.Equal(query.Part.Span.GetKeySpan()) {
			plan.Parts = plan.Parts[1:]
		} else {
			query.Part.Span = pb.NewSpan(keyspan.Span{Start: reader.Span.End, End: query.Part.Span.End})
		}
	}
	return strings.Join(versions, " "), nil
}

func TestRowReaderAppliesChangesAndLaterPurges(t *testing.T) {
	writer, loaded := newTestWriter(t), makePut("e", 32)
	loaded.Origin = 2
	writer.writeHeldBase(allKeys, 4, 10, makePut("a", 8), makePut("a", 3), makePut("b", 5), makePut("c", 3), makePut("x", 3),
		makeRangeDelete(keyspan.FromKey([]byte("c")), 6, 7))
	changes := []*rowblock.Record{
		makePut("a", 8), makeDelete("b", 12), makePut("d", 22), makePut("a", 25), makeRangeDelete(lowerKeys, 22, 28), loaded, makePut("y", 38),
	}
	writer.writeChanges(allKeys, []hlc.Timestamp{1, 2, 5, 15, 26}, changes...)
	names := writer.writeChanges(allKeys, []hlc.Timestamp{20, 30, 35, 40}, changes...) // A new leader repeats some.
	_, err := writer.AddChangeFiles(0)
	require.NoError(t, err)
	laterPurge := []tombstone.Tombstone{makeRangeDelete(allKeys, 3, 50).GetTombstone()}
	for _, test := range []struct {
		timestamp uint64
		query     RowQuery
		expected  string
	}{
		{10, RowQuery{}, "a@8 b@5 x@3"},
		{12, RowQuery{}, "a@8 x@3"},
		{27, RowQuery{}, "a@25 d@22 x@3"},
		{28, RowQuery{}, "a@25 x@3"},
		{40, RowQuery{}, "a@25 e@32 x@3 y@38"},
		{40, RowQuery{Purges: laterPurge}, "a@25 y@38"},
		{40, RowQuery{Purges: laterPurge, HoldTimestamp: 4}, "a@25 a@8 a@3 -b@12 b@5 c@3 d@22 e@32 x@3 y@38"},
		{30, RowQuery{HoldTimestamp: 12}, "a@25 a@8 d@22 x@3"},
	} {
		for _, test.query.MaxChangeBytes = range []int{1, 1 << 20} {
			actual, err := writer.describeVersions(test.timestamp, test.query)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual, "%+v", test)
		}
	}
	delete(writer.memory.Files, names[1].getPath()) // It expires after the plan.
	_, err = writer.describeVersions(40, RowQuery{MaxChangeBytes: 1 << 20})
	require.ErrorIs(t, err, ErrInvalid)
}
