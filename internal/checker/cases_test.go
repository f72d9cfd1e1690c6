package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// historyBuilder appends calls that do not overlap in time.
type historyBuilder struct {
	History
	now time.Duration
}

func (builder *historyBuilder) addWrite(write Write) *historyBuilder {
	builder.now += 10
	write.StartTime, write.EndTime = builder.now, builder.now+1
	if write.Commit != 0 {
		write.Outcome = OutcomeAcknowledged
	}
	builder.Writes = append(builder.Writes, write)
	return builder
}

func (builder *historyBuilder) addRead(timestamp uint64, rows ...Row) *historyBuilder {
	builder.now += 10
	builder.Reads = append(builder.Reads, Read{StartTime: builder.now, EndTime: builder.now + 1, Timestamp: timestamp, Rows: rows})
	return builder
}

func (builder *historyBuilder) listViolationKinds() (kinds []ViolationKind) {
	for _, violation := range Check(builder.History).Violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

var (
	rowA, rowB = Row{"a", 1, 10}, Row{"b", 3, 10}
	everyKey   = []Span{{}}
)

func newTwoRowHistory() *historyBuilder {
	return new(historyBuilder).addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 1}, {Key: "b", Value: 3}}, Commit: 10})
}

func TestRangeDeleteOfUnknownOutcome(t *testing.T) {
	for _, write := range []Write{{RangeDeletes: everyKey, Cutoff: 10}, {RangeDeletes: everyKey, HasDefaultCutoff: true}} {
		build := func() *historyBuilder { return newTwoRowHistory().addWrite(write) }
		require.Empty(t, build().addRead(20, rowA, rowB).addRead(30).addRead(15, rowA, rowB).listViolationKinds())
		require.Empty(t, build().addRead(20, rowA, rowB).addRead(30, rowA, rowB).listViolationKinds())

		expected := []ViolationKind{KindPartialWrite}
		require.Equal(t, expected, build().addRead(20, rowA).listViolationKinds())
		require.Equal(t, expected, build().addRead(20, rowB).listViolationKinds())
		require.Equal(t, expected, build().addRead(20).addRead(30, rowA, rowB).listViolationKinds())
	}
}

func TestPutOfUnknownOutcomeCannotAppearInThePast(t *testing.T) {
	build := func() *historyBuilder {
		return new(historyBuilder).addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 1}}}).addRead(20)
	}
	require.Empty(t, build().addRead(30, Row{"a", 1, 21}).listViolationKinds())
	require.Equal(t, []ViolationKind{KindPartialWrite}, build().addRead(30, Row{"a", 1, 20}).listViolationKinds())
}

func TestEqualTimestampsHaveOneOrder(t *testing.T) {
	build := func() *historyBuilder {
		builder := newTwoRowHistory()
		builder.now = 0
		return builder.addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 5}}, Commit: 10})
	}
	other := Row{"a", 5, 10}
	require.Empty(t, build().addRead(20, rowA, rowB).addRead(30, rowA, rowB).listViolationKinds())
	require.Empty(t, build().addRead(20, other, rowB).listViolationKinds())
	require.Equal(t, []ViolationKind{KindLostRow}, build().addRead(20, rowA, rowB).addRead(30, other, rowB).listViolationKinds())
}

func TestTimestampsFollowTheOrderOfCalls(t *testing.T) {
	expected := []ViolationKind{KindTimestampOrder}
	require.Equal(t, expected, newTwoRowHistory().addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 5}}, Commit: 9}).listViolationKinds())
	require.Equal(t, expected, newTwoRowHistory().addWrite(Write{RangeDeletes: everyKey, Cutoff: 20, Commit: 20}).listViolationKinds())
	require.Equal(t, expected, newTwoRowHistory().addWrite(Write{RangeDeletes: everyKey, Cutoff: 20, Commit: 30}).
		addWrite(Write{Mutations: []Mutation{{Key: "c", Value: 5}}, Commit: 20}).listViolationKinds())
}

func TestMalformedScan(t *testing.T) {
	require.Equal(t, []ViolationKind{KindMalformedScan}, newTwoRowHistory().addRead(20, rowB, rowA).listViolationKinds())
	require.Equal(t, []ViolationKind{KindMalformedScan}, newTwoRowHistory().addRead(20, rowA, rowA, rowB).listViolationKinds())
}

func TestReportCountsTiesAndLateWrites(t *testing.T) {
	builder := newTwoRowHistory().addWrite(Write{RangeDeletes: everyKey, Cutoff: 10, Commit: 30, HasDefaultCutoff: true})
	builder.Writes[1].StartTime = builder.Writes[0].StartTime - 3
	report := Check(builder.History)
	require.Empty(t, report.Violations)
	require.Equal(t, 2, report.TieCount)
	require.Equal(t, []time.Duration{3}, report.LateWriteWindows)
}

func TestPruneEmptiesTheModelOfDeletedRows(t *testing.T) {
	builder := newTwoRowHistory().addWrite(Write{RangeDeletes: everyKey, Cutoff: 10, Commit: 30}).addRead(20).addRead(40, rowA)
	checker := New(Options{})
	checker.AddWrite(&builder.Writes[0])
	checker.AddWrite(&builder.Writes[1])
	checker.Advance(builder.Reads[0].StartTime)
	checker.Prune(29, nil)
	require.Equal(t, 2, checker.GetKeyCount())
	checker.Prune(30, nil)
	require.Zero(t, checker.GetKeyCount())
	require.Empty(t, checker.rangeDeletes)

	checker.AddRead(&builder.Reads[0])
	checker.AddRead(&builder.Reads[1])
	report := checker.Finish()
	require.Equal(t, 1, report.SkippedReadCount)
	require.Equal(t, 1, report.ViolationCount)
}
