package main

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// makeValidRecord has a put that ties with a purge, a put that survives it, an abandoned batch, and
// a precondition.
func makeValidRecord() *record {
	acknowledge := func(commit uint64) writeResult { return writeResult{outcome: outcomeAcknowledged, commit: commit} }
	purged := writeResult{outcome: outcomeAcknowledged, commit: 30, cutoff: 10, purgeID: "purge"}
	return &record{
		writes: []*writeRecord{
			{id: 1, puts: []string{"a"}, startTime: 1, endTime: 2, writeResult: acknowledge(10), repeatedResults: []writeResult{acknowledge(10)}},
			{id: 2, puts: []string{"b"}, startTime: 4, endTime: 5, writeResult: acknowledge(20)},
			{id: 3, rangeDeletes: []span{{"a", "c"}}, hasDefaultCutoff: true, name: "job", startTime: 3, endTime: 6, writeResult: purged, repeatedResults: []writeResult{purged}},
			{id: 4, puts: []string{"c", "marker"}, markerKey: "marker", startTime: 7, endTime: 8},
			{id: 5, deletes: []string{"b"}, precondition: &precondition{"b", 20}, startTime: 11, endTime: 12, writeResult: acknowledge(50)},
		},
		reads: []*readRecord{
			{span: span{"a", "z"}, pageTimestamps: []uint64{40, 40}, startTime: 9, endTime: 10, rows: []row{{"b", 2, 20}, {"c", 4, 40}, {"marker", 4, 40}}},
			{span: span{"a", "z"}, requestedTimestamp: 29, pageTimestamps: []uint64{29}, replicaNode: 2, isReverse: true, rows: []row{{"b", 2, 20}, {"a", 1, 10}}},
			{span: makeKeySpan("c"), pageTimestamps: []uint64{40}, startTime: 11, endTime: 12, rows: []row{{"c", 4, 40}}},
		},
		cutoffs:     []cutoffRecord{{span: span{"a", "c"}, cutoff: 19, startTime: 3, deadline: 3}},
		receipts:    map[string]receipt{"purge": {30, 10}},
		sessions:    []*[]sessionEvent{{{spans: []span{{"a", "c"}}, timestamp: 35}, {spans: []span{makeKeySpan("a")}, timestamp: 30, isSessionRead: true}}},
		leaderships: map[leadership]bool{{1, 5, 1}: true, {1, 6, 2}: true, {2, 5, 3}: true},
		drains:      []drainRecord{{nodeID: 1}},
	}
}

func addTiedPut(record *record) {
	record.writes = append(record.writes, &writeRecord{id: 6, puts: []string{"c"}, startTime: 7, endTime: 8, writeResult: writeResult{outcome: outcomeAcknowledged, commit: 40}})
}

// addSeal adds a purge that seals the key "s" from time 20 to time 31, and a put of that key.
func addSeal(putTime time.Duration, result writeResult) func(*record) {
	return func(record *record) {
		record.receipts["seal"] = receipt{70, 60}
		record.writes = append(record.writes, &writeRecord{
			id: 6, rangeDeletes: []span{{"s", "t"}}, hasSeal: true, startTime: 20, endTime: 22, unsealStartTime: 30, unsealEndTime: 31,
			writeResult: writeResult{outcome: outcomeAcknowledged, commit: 70, cutoff: 60, purgeID: "seal"},
		}, &writeRecord{id: 7, puts: []string{"s"}, startTime: putTime, endTime: putTime, writeResult: result})
	}
}

// refuseWrite makes the abandoned batch, which reads have returned, a refused one.
func refuseWrite(record *record) {
	record.writes[3].writeResult = writeResult{outcome: outcomeRefused, refusalCode: pb.ErrorCode_ERROR_CODE_OVERLOADED}
}

func addRefusal(code pb.ErrorCode) func(*record) {
	return func(record *record) {
		record.writes = append(record.writes, &writeRecord{id: 6, puts: []string{"d"}, writeResult: writeResult{outcome: outcomeRefused, refusalCode: code}})
	}
}

func makeStaleSessionRead(record *record) {
	record.reads[0].startTime, record.reads[0].session = 13, &pb.SessionRead{}
}

func TestSearchFindsAValueInAZstdFrame(t *testing.T) {
	var block []byte
	for writeID := range uint64(40) {
		block = append(block, makeValue(writeID, "key")...)
		block = append(block, make([]byte, 2000)...)
		fillWithText(block[len(block)-2000:], rand.New(rand.NewPCG(writeID, 0)))
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	// The first frame is a false one, and bytes follow each.
	file := append(encoder.EncodeAll(block, slices.Concat(zstdMagic, []byte("no frame"))), "trailer"...)
	value, nodes := makeValue(20, "key"), []*node{{directory: t.TempDir()}}
	require.False(t, bytes.Contains(file, getSearchPattern(value)), "the file's own bytes have the value")
	require.NoError(t, os.WriteFile(filepath.Join(nodes[0].directory, "1.table"), file, 0o600))
	require.Len(t, findValues(nodes, value), 1)
	require.Empty(t, findValues(nodes, makeValue(40, "key")))
}

func TestRunFailsWithoutARequiredCheckOrEvent(t *testing.T) {
	results := newReport()
	results.countEvents(transferEvent, 1)
	require.True(t, results.printResults(io.Discard, promises, []string{transferEvent}))
	require.False(t, results.printResults(io.Discard, promises, []string{tableSnapshotEvent}))
	require.False(t, results.printResults(io.Discard, promises[1:], nil))
}

func TestAbandonedPurgeHasTheCutoffThatItSent(t *testing.T) {
	record, results := makeValidRecord(), newReport()
	abandoned := record.writes[3]
	abandoned.rangeDeletes, abandoned.hasDefaultCutoff, abandoned.sentCutoff = []span{{"x", "y"}, {"a", "b"}}, true, 35
	checkRecord(record, results)
	require.Empty(t, results.violations)
	require.EqualValues(t, 35, abandoned.cutoff)
}

func TestEachWrongAnswerBreaksItsPromise(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage   func(*record)
		expected []promise
	}{
		"none":                        {func(*record) {}, nil},
		"tie survives":                {func(record *record) { record.reads[0].rows = append([]row{{"a", 1, 10}}, record.reads[0].rows...) }, []promise{promiseRule}},
		"later put is lost":           {func(record *record) { record.reads[0].rows = record.reads[0].rows[1:] }, []promise{promiseRule}},
		"half of a batch":             {func(record *record) { record.reads[0].rows = slices.Delete(record.reads[0].rows, 1, 2) }, []promise{promiseRule}},
		"pages differ in timestamp":   {func(record *record) { record.reads[0].pageTimestamps[1]++ }, []promise{promiseRule}},
		"purge acts before commit":    {func(record *record) { record.reads[1].rows = record.reads[1].rows[:1] }, []promise{promiseReplicas}},
		"read goes back":              {func(record *record) { record.reads[2].pageTimestamps, record.reads[2].rows = []uint64{39}, nil }, []promise{promiseFreshness}},
		"read misses a write":         {func(record *record) { record.reads[0].startTime = 13 }, []promise{promiseFreshness}},
		"write below a purge":         {func(record *record) { record.writes[1].startTime = 7 }, []promise{promiseWriteOrder}},
		"cutoff misses a write":       {func(record *record) { record.writes[2].startTime = 6 }, []promise{promiseCutoff}},
		"retry applies again":         {func(record *record) { record.writes[0].repeatedResults[0].commit++ }, []promise{promiseRetries}},
		"name applies again":          {func(record *record) { record.writes[2].repeatedResults[0].cutoff++ }, []promise{promiseNames}},
		"false precondition passes":   {func(record *record) { record.writes[4].precondition.timestamp = 0 }, []promise{promisePreconditions}},
		"two puts at one timestamp":   {addTiedPut, nil},
		"each of two such puts wins":  {func(record *record) { addTiedPut(record); record.reads[2].rows[0].writeID = 6 }, []promise{promiseRule}},
		"cutoff is fixed late":        {func(record *record) { record.cutoffs[0].cutoff = 20 }, []promise{promiseCutoffTime}},
		"cutoff is stale":             {func(record *record) { record.cutoffs[0].cutoff = 9 }, []promise{promiseCutoffTime}},
		"put precedes a seal":         {addSeal(21, writeResult{outcome: outcomeAcknowledged, commit: 60}), nil},
		"put survives a seal":         {addSeal(21, writeResult{outcome: outcomeAcknowledged, commit: 61}), []promise{promiseSeals}},
		"seal refuses a put":          {addSeal(25, writeResult{outcome: outcomeSealed}), nil},
		"removed seal refuses a put":  {addSeal(32, writeResult{outcome: outcomeSealed}), []promise{promiseSeals}},
		"session read is stale":       {makeStaleSessionRead, nil},
		"session read has wrong rows": {func(record *record) { makeStaleSessionRead(record); record.reads[0].rows = nil }, []promise{promiseRule}},
		"session loses its purge":     {func(record *record) { (*record.sessions[0])[1].timestamp = 29 }, []promise{promiseSessions}},
		"session never saw the purge": {func(record *record) { (*record.sessions[0])[0].timestamp, (*record.sessions[0])[1].timestamp = 29, 10 }, nil},
		"session loses a put":         {func(record *record) { (*record.sessions[0])[0].timestamp, (*record.sessions[0])[1].timestamp = 29, 9 }, []promise{promiseSessions}},
		"moved replica lacks a row":   {func(record *record) { record.reads[1].followsMove, record.reads[1].rows = true, nil }, []promise{promiseSnapshots}},
		"two leaders in a term":       {func(record *record) { record.leaderships[leadership{1, 6, 3}] = true }, []promise{promiseLeaders}},
		"drained node leads":          {func(record *record) { record.drains[0].leaderships = []leadership{{1, 5, 1}} }, []promise{promiseLeaders}},
		"refused write is absent":     {addRefusal(pb.ErrorCode_ERROR_CODE_OVERLOADED), nil},
		"refusal is not retryable":    {addRefusal(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT), []promise{promiseOverload}},
		"refused write is applied":    {refuseWrite, []promise{promiseOverload, promiseRule}},
		"receipt is lost":             {func(record *record) { clear(record.receipts) }, []promise{promiseReceipts}},
	} {
		t.Run(name, func(t *testing.T) {
			damaged, results := makeValidRecord(), newReport()
			testCase.damage(damaged)
			checkRecord(damaged, results)
			require.Equal(t, testCase.expected, slices.Sorted(maps.Keys(results.violations)))
		})
	}
}
