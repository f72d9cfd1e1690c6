package repository

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const firstWriterID, secondWriterID, checkpointInterval = 1, 2, 4

var lowerKeys, upperKeys, allKeys = keyspan.Span{End: []byte("m")}, keyspan.Span{Start: []byte("m")}, keyspan.Span{}

// testWriter writes a repository as a cluster would.
type testWriter struct {
	*testing.T
	*Ledger
	memory *objectstore.Memory
	nonce  uint64
}

func newTestWriter(t *testing.T) *testWriter {
	memory := &objectstore.Memory{Files: map[string][]byte{}}
	opened, err := Initialize(memory, nil, &backuppb.Marker{RepositoryId: 7, FirstWriterClusterId: firstWriterID})
	require.NoError(t, err)
	ledger, err := opened.LoadLedger()
	require.NoError(t, err)
	return &testWriter{T: t, Ledger: ledger, memory: memory}
}

func (writer *testWriter) appendSegment(segment *backuppb.Segment) {
	if writer.nonce++; segment.Summary == nil {
		segment.Summary = writer.State.Summary
	}
	require.NoError(writer, writer.AppendSegment(segment, writer.nonce, checkpointInterval))
}

func (writer *testWriter) writeFile(name FileName, span keyspan.Span, start, end hlc.Timestamp, records []*rowblock.Record) {
	var builder FileBuilder
	for _, record := range records {
		builder.AddRecord(record)
	}
	builder.FinishPiece(span, start, end)
	require.NoError(writer, writer.WriteDataFile(name, &builder))
}

func (writer *testWriter) writeHeldBase(span keyspan.Span, start, end hlc.Timestamp, records ...*rowblock.Record) {
	stream := MakeBaseStream(end, writer.State.Summary.WriterClusterId, writer.nonce)
	writer.writeFile(FileName{stream, 1, end}, span, start, end, records)
	writer.appendSegment(&backuppb.Segment{Bases: []*backuppb.Run{{
		Stream: string(stream), FirstSequence: 1, LastSequence: 1, Span: pb.NewSpan(span), StartTimestamp: uint64(start), EndTimestamp: uint64(end),
	}}})
}

func (writer *testWriter) writeBase(span keyspan.Span, timestamp hlc.Timestamp, records ...*rowblock.Record) {
	writer.writeHeldBase(span, timestamp, timestamp, records...)
}

// writeChanges writes a stream with one file between each two of bounds, which has the records that commit in it.
func (writer *testWriter) writeChanges(span keyspan.Span, bounds []hlc.Timestamp, records ...*rowblock.Record) (names []FileName) {
	writer.nonce++
	stream := MakeChangeStream(bounds[0], writer.State.Summary.WriterClusterId, writer.nonce)
	for index, start := range bounds[:len(bounds)-1] {
		isOutside := func(record *rowblock.Record) bool { return record.Commit <= start || record.Commit > bounds[index+1] }
		names = append(names, FileName{stream, uint64(index + 1), start})
		writer.writeFile(names[index], span, start, bounds[index+1], slices.DeleteFunc(slices.Clone(records), isOutside))
	}
	return names
}

func (writer *testWriter) loadCatalog() *backuppb.Catalog {
	ledger, err := writer.LoadLedger()
	require.NoError(writer, err)
	_, err = ledger.AddChangeFiles(0)
	require.NoError(writer, err)
	return ledger.State.Catalog
}

func (writer *testWriter) describePeriods() (descriptions []string) {
	for _, period := range ComputeCoverage(writer.loadCatalog(), allKeys).Periods {
		descriptions = append(descriptions, fmt.Sprintf("%d: %d-%d", period.WriterClusterId, period.StartTimestamp, period.EndTimestamp))
	}
	return descriptions
}

func (writer *testWriter) makePlan(source *pb.RestoreSource) (*Plan, *pb.Error) {
	return MakePlan(writer.loadCatalog(), source)
}

func (writer *testWriter) takeOver() {
	writer.appendSegment(&backuppb.Segment{Summary: &backuppb.Summary{WriterClusterId: secondWriterID}, Catalog: writer.loadCatalog()})
}

func makePut(key string, commit hlc.Timestamp) *rowblock.Record {
	return &rowblock.Record{Key: []byte(key), Value: fmt.Append(nil, commit), Origin: commit, Commit: commit}
}

func TestPausedWriterStaysFencedAfterItsSegmentIsRemoved(t *testing.T) {
	for _, segmentCount := range []int{1, 3 * checkpointInterval} {
		writer := newTestWriter(t)
		writer.appendSegment(new(backuppb.Segment))
		paused, err := writer.LoadLedger()
		require.NoError(t, err)
		for range segmentCount {
			writer.takeOver()
		}
		require.ErrorIs(t, paused.AppendSegment(&backuppb.Segment{Summary: paused.State.Summary}, 0, checkpointInterval), ErrConflict)
		actual, err := writer.LoadLedger()
		require.NoError(t, err)
		require.EqualValues(t, secondWriterID, actual.State.Summary.WriterClusterId)
	}
}

func TestCoverageNeedsContiguousFilesOfOneWriter(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(lowerKeys, 10)
	require.Empty(t, writer.describePeriods())
	writer.writeBase(upperKeys, 20)
	require.Empty(t, writer.describePeriods())
	writer.writeChanges(allKeys, []hlc.Timestamp{5, 15, 30})
	writer.writeChanges(lowerKeys, []hlc.Timestamp{25, 60})
	names := writer.writeChanges(upperKeys, []hlc.Timestamp{30, 40, 50, 70})
	require.Equal(t, []string{"1: 20-60"}, writer.describePeriods())
	delete(writer.memory.Files, names[1].getPath())
	require.Equal(t, []string{"1: 20-40"}, writer.describePeriods())

	_, failure := writer.makePlan(&pb.RestoreSource{Timestamp: 55})
	require.ErrorContains(t, failure, "--allow-stale")
	plan, failure := writer.makePlan(&pb.RestoreSource{Timestamp: 55, AllowStale: true})
	require.Nil(t, failure)
	require.Equal(t, []*pb.StaleSpan{{Span: pb.NewSpan(upperKeys), Timestamp: 40}}, plan.StaleSpans)
	require.Equal(t, []uint64{55, 40}, []uint64{plan.Parts[0].Timestamp, plan.Parts[1].Timestamp})

	writer.takeOver()
	writer.writeFile(names[1], upperKeys, 40, 50, nil) // An upload of the fenced cluster.
	writer.writeChanges(allKeys, []hlc.Timestamp{35, 100})
	writer.writeBase(lowerKeys, 90)
	require.Equal(t, []string{"1: 20-35"}, writer.describePeriods())
	writer.writeBase(upperKeys, 95)
	require.Equal(t, []string{"1: 20-35", "2: 95-100"}, writer.describePeriods())
}

func TestDefaultTimestampIsRefusedIfASpanLags(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10)
	writer.writeChanges(lowerKeys, []hlc.Timestamp{10, 10 + hlc.Timestamp(MaxLag)})
	plan, failure := writer.makePlan(new(pb.RestoreSource))
	require.Nil(t, failure)
	require.EqualValues(t, 10, plan.Timestamp)
	writer.writeChanges(lowerKeys, []hlc.Timestamp{20, hlc.Timestamp(time.Minute)})
	_, failure = writer.makePlan(new(pb.RestoreSource))
	require.ErrorContains(t, failure, "--at")
}

func TestBasesExpireByTheirEndAndChangesByTheirStart(t *testing.T) {
	writer := newTestWriter(t)
	writer.writeBase(allKeys, 10)
	writer.writeHeldBase(allKeys, 1, 35)
	writer.writeChanges(allKeys, []hlc.Timestamp{10, 20, 30, 40})
	for _, step := range []struct {
		cutoff, expectedLowest hlc.Timestamp
		expectedFileCount      int
		expectedPeriods        []string
	}{{9, 10, 5, []string{"1: 10-40"}}, {20, 30, 2, []string{"1: 35-40"}}, {30, 35, 1, []string{"1: 35-35"}}, {35, hlc.MaxTimestamp, 0, nil}} {
		_, err := writer.AddChangeFiles(0)
		require.NoError(t, err)
		streams, err := writer.ListStreams()
		require.NoError(t, err)
		expired, err := writer.FindExpiredFiles(streams, step.cutoff)
		require.NoError(t, err)
		writer.appendSegment(&backuppb.Segment{Expiries: expired.Expiries})
		require.NoError(t, writer.RemoveExpiredFiles(expired))
		require.Equal(t, step.expectedLowest, expired.LowestRemaining)
		require.Equal(t, step.expectedPeriods, writer.describePeriods())
		require.Equal(t, step.expectedFileCount, strings.Count(fmt.Sprint(slices.Collect(maps.Keys(writer.memory.Files))), "s/0000000000000"))
	}
}

func readAllFiles(store objectstore.Store) error {
	opened, err := Open(store, nil)
	if err != nil {
		return err
	}
	ledger, err := opened.LoadLedger()
	if err != nil {
		return err
	}
	for _, run := range ledger.State.Catalog.Runs {
		names, err := opened.FindFiles(Stream(run.Stream), run.FirstSequence, run.LastSequence)
		if err != nil {
			return err
		}
		file, err := opened.OpenDataFile(names[0], true)
		if err == nil {
			_, err = file.ReadPiece(file.Pieces[0])
		}
		if err != nil {
			return err
		}
	}
	return ledger.VisitReceipts(0, func(*backuppb.LedgerReceipt) {})
}

func TestEveryDamageIsReported(t *testing.T) {
	writer := newTestWriter(t)
	for timestamp := range hlc.Timestamp(3) {
		writer.appendSegment(&backuppb.Segment{Receipts: []*backuppb.LedgerReceipt{{Receipt: &shardpb.Receipt{CommitTimestamp: 5}}}})
		writer.writeBase(allKeys, timestamp+1, makePut("a", 1))
	}
	files := writer.memory.Files
	require.NoError(t, readAllFiles(writer.memory))
	for name, data := range maps.Clone(files) {
		for offset := range data {
			files[name] = slices.Concat(data[:offset], []byte{data[offset] ^ 1}, data[offset+1:])
			require.ErrorIs(t, readAllFiles(writer.memory), ErrInvalid, "byte %d of %s is corrupt", offset, name)
			files[name] = data[:offset]
			require.ErrorIs(t, readAllFiles(writer.memory), ErrInvalid, "%s is truncated at %d", name, offset)
		}
		delete(files, name)
		require.ErrorIs(t, readAllFiles(writer.memory), ErrInvalid, "%s is missing", name)
		files[name] = data
	}
}
