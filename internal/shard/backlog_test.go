package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// testLog builds the entries of one shard, with consecutive timestamps from 1.
type testLog struct {
	builder EntryBuilder
	entries []raft.Entry
	// highest is the timestamp of the last command added.
	highest hlc.Timestamp
}

func (log *testLog) addWrite(request *pb.WriteRequest) {
	log.highest++
	request.Id, request.LowestUnansweredSequence = &pb.RequestId{ClientId: 1, Sequence: uint64(log.highest), Timestamp: 1}, uint64(log.highest.Add(-100))
	if log.builder.AddWrite(request); log.builder.GetCount() == 100 || len(request.RangeDeletes) > 0 {
		log.finishEntry()
	}
}

func (log *testLog) addPut(key, value []byte) {
	log.addWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: value}}})
}

func (log *testLog) addRangeDelete(start, end []byte, cutoff hlc.Timestamp) {
	log.finishEntry()
	log.addWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: start, End: end}}, Cutoff: uint64(cutoff)})
}

func (log *testLog) finishEntry() []raft.Entry {
	if count := log.builder.GetCount(); count > 0 {
		log.entries = append(log.entries, makeEntry(len(log.entries), log.builder.Finish(log.highest+1-hlc.Timestamp(count))))
	}
	return log.entries
}

func makeRowKey(row int) []byte {
	return fmt.Appendf(nil, "tenant/42/channel/%04d/message/%010d", row/1000, row)
}

// generateBacklog interleaves puts of 200-byte values with overlapping range deletes.
func generateBacklog(deleteCount, putsPerDelete int) *testLog {
	log, random, value := new(testLog), rand.New(rand.NewPCG(1, 2)), make([]byte, 200)
	for range deleteCount {
		for range putsPerDelete {
			log.addPut(makeRowKey(random.IntN(deleteCount*putsPerDelete)), value)
		}
		start := random.IntN(deleteCount * putsPerDelete)
		log.addRangeDelete(makeRowKey(start), makeRowKey(start+1+random.IntN(200)), 1+hlc.Timestamp(random.Uint64N(uint64(log.highest))))
	}
	return log
}

func computeDigests(t *testing.T, machine *Machine, highest hlc.Timestamp) (digests []Digest) {
	for _, readTimestamp := range []hlc.Timestamp{highest / 2, highest} {
		digest, err := machine.ComputeDigest(keyspan.Span{}, readTimestamp)
		require.NoError(t, err)
		digests = append(digests, digest)
	}
	return digests
}

func TestDigestDoesNotDependOnHowTheBacklogIsDrained(t *testing.T) {
	log := generateBacklog(2000, 10)
	reference := newTestNode(t, 0)
	reference.applyLog(firstShardID, log.entries, false)
	expected := computeDigests(t, reference.machines[firstShardID], log.highest)
	require.Greater(t, expected[1].RowCount, uint64(1000))
	require.Less(t, expected[1].RowCount, uint64(10_000), "the range deletes remove rows")
	require.NotEqual(t, expected[0].Hash, expected[1].Hash)

	for seed := range uint64(3) {
		node, random := newTestNode(t, seed), rand.New(rand.NewPCG(seed, 3))
		for count := 0; count < len(log.entries); {
			count = min(len(log.entries), count+1+random.IntN(300))
			node.applyLog(firstShardID, log.entries[:count], false)
			if random.IntN(3) == 0 {
				node.writeCheckpoint(firstShardID)
				node.compactShard(firstShardID, 1)
			} else if random.IntN(3) == 0 {
				node.crashAndReopen()
			}
		}
		node.applyLog(firstShardID, log.entries, false)
		require.Equal(t, expected, computeDigests(t, node.machines[firstShardID], log.highest), "batches of seed %d", seed)

		// The effects of the entries commute, so any permutation of them gives the same rows.
		shuffled, machine := slices.Clone(log.entries), newTestNode(t, seed).machines[firstShardID]
		random.Shuffle(len(shuffled), func(first, second int) { shuffled[first], shuffled[second] = shuffled[second], shuffled[first] })
		for _, entry := range shuffled {
			header, commands, err := DecodeEntry(entry)
			require.NoError(t, err)
			for index, command := range commands {
				machine.installWrite(command.GetWrite(), header.FirstTimestamp+hlc.Timestamp(index), tombstone.RequestID{})
			}
			if random.IntN(10) == 0 {
				machine.insertTombstones()
			}
		}
		_, err := machine.Apply([]raft.Entry{makeEntry(0, new(EntryBuilder).Finish(log.highest))}, false)
		require.NoError(t, err)
		require.Equal(t, expected, computeDigests(t, machine, log.highest), "permutation of seed %d", seed)
	}
}

// etcd 13766: a checkpoint taken during a purge holds all of the write or none of it.
func TestCrashAtEveryStepOfACheckpointKeepsTheWriteWhole(t *testing.T) {
	log := new(testLog)
	log.addPut([]byte("a"), []byte("old"))
	log.addPut([]byte("x"), []byte("old"))
	log.finishEntry()
	log.addWrite(&pb.WriteRequest{
		Mutations: []*pb.Mutation{{Key: []byte("m"), Value: []byte("new")}}, Cutoff: 2,
		RangeDeletes: []*pb.Span{{Start: []byte("a"), End: []byte("b")}, {Start: []byte("x"), End: []byte("y")}},
	})
	expectedRows := map[hlc.Timestamp][]string{2: {"a=old@1", "x=old@2"}, 3: {"m=new@3"}}
	for mutationCount, isPublished := 0, false; !isPublished; mutationCount++ {
		node := newTestNode(t, uint64(mutationCount))
		node.applyLog(firstShardID, log.entries[:1], false)
		node.writeCheckpoint(firstShardID)
		node.applyLog(firstShardID, log.entries, false)
		node.files.FailAfter(mutationCount)
		isPublished = node.machines[firstShardID].BeginCheckpoint().Publish() == nil
		node.crashAndReopen()
		machine := node.machines[firstShardID]
		highest := machine.GetState().HighestTimestamp
		require.True(t, !isPublished || highest == 3)
		rows, _ := scanPages(t, machine, &pb.ScanRequest{Span: &pb.Span{}}, highest)
		require.Equal(t, expectedRows[highest], rows, "crash after %d mutations", mutationCount)
		require.Equal(t, int(highest-2)*2, machine.GetTree().GetStats().TombstoneCount)
	}
}

// RocksDB 11407 and 4808: nested tombstones survive a flush and a restart without being fragmented.
func TestNestedTombstonesStayOneRecordEach(t *testing.T) {
	const count = 100_000
	log := new(testLog)
	for row := 1; row <= count; row++ {
		log.addPut(makeRowKey(row+1), nil)
		log.addRangeDelete(makeRowKey(0), makeRowKey(row), log.highest)
	}
	node := newTestNode(t, 0)
	node.applyLog(firstShardID, log.entries[:180_000], false)
	node.applyLog(firstShardID, log.entries[:198_000], false)
	tree := node.machines[firstShardID].GetTree()
	mergeTombstones := tree.PlanTombstoneMerge()
	node.applyLog(firstShardID, log.entries, false)
	mergeTombstones()
	require.Nil(t, tree.PlanTombstoneMerge())
	require.Equal(t, count, tree.GetStats().TombstoneCount)
	node.writeCheckpoint(firstShardID)
	node.crashAndReopen()
	machine := node.machines[firstShardID]
	require.Equal(t, count, machine.GetTree().GetStats().TombstoneCount)
	rows, _ := scanPages(t, machine, &pb.ScanRequest{Span: &pb.Span{}}, log.highest)
	require.Equal(t, []string{
		fmt.Sprintf("%s=@%d", makeRowKey(count), log.highest-3), fmt.Sprintf("%s=@%d", makeRowKey(count+1), log.highest-1),
	}, rows)
}

// CASSANDRA-13340 and etcd 4207: one small entry deletes many blocks, in both scan directions.
func TestReverseScanAcrossATombstoneThatSpansBlocks(t *testing.T) {
	log, node := new(testLog), newTestNode(t, 0)
	for row := range 10_000 {
		log.addPut(makeRowKey(row), make([]byte, 600))
	}
	node.applyLog(firstShardID, log.finishEntry(), false)
	node.writeCheckpoint(firstShardID)
	log.addRangeDelete(makeRowKey(1000), makeRowKey(9000), log.highest)
	require.Less(t, len(log.entries[len(log.entries)-1].Data), 200)
	node.applyLog(firstShardID, log.entries, false)
	for bounds, expectedCount := range map[[2]int]int{{0, 10_000}: 2000, {999, 9001}: 2, {1000, 9000}: 0, {5000, 9500}: 500, {500, 5000}: 500} {
		span := &pb.Span{Start: makeRowKey(bounds[0]), End: makeRowKey(bounds[1])}
		forward, _ := scanPages(t, node.machines[firstShardID], &pb.ScanRequest{Span: span}, log.highest)
		reverse, _ := scanPages(t, node.machines[firstShardID], &pb.ScanRequest{Span: span, Reverse: true, Limit: 5000}, log.highest)
		slices.Reverse(reverse)
		require.Len(t, forward, expectedCount)
		require.Equal(t, forward, reverse)
	}
	response, err := node.machines[firstShardID].Scan(&pb.ScanRequest{Span: &pb.Span{}, Limit: 5000}, log.highest)
	require.NoError(t, err)
	require.InDelta(t, pb.MaxPageBytes+350, len(response.Scan.EncodedRows), 350, "the row that reaches the page size is the last")
}

func TestPublishedStateDoesNotChange(t *testing.T) {
	script := newScript(t, 0)
	for _, line := range []string{"5 split m", "10 write [a,z) cutoff:9 id:1", "11 write b=1 y=1 id:2", "12 write [a,b) cutoff:9"} {
		script.runLine(line)
	}
	state := script.getState(firstShardID)
	expected := encodeMetadata(state, new(resultTable))
	for _, line := range []string{"13 commit id:1", "14 finish id:1", "15 release 12", "16 write [a,b) cutoff:9", "17 split b"} {
		script.runLine(line)
	}
	require.Equal(t, expected, encodeMetadata(state, new(resultTable)))
}

func TestDeduplicationStateFollowsTheRequestsInFlight(t *testing.T) {
	log, node := new(testLog), newTestNode(t, 0)
	for row := range 10_000 {
		log.addPut(makeRowKey(row), nil)
	}
	node.applyLog(firstShardID, log.finishEntry(), false)
	machine := node.machines[firstShardID]
	require.LessOrEqual(t, len(slices.Concat(machine.results.clients.getClient(1).results.blocks...)), 202)
	gc := encodeCommand(hlc.Timestamp(2*RequestLifetime), &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{}}})
	node.applyLog(firstShardID, append(log.entries, makeEntry(len(log.entries), gc)), false)
	require.Zero(t, machine.results.clients.count)
}

func TestFollowerAllocatesNothingPerPlainWrite(t *testing.T) {
	log, machine := new(testLog), newTestNode(t, 0).machines[firstShardID]
	for row := range 100 * 101 {
		log.addPut(makeRowKey(row), make([]byte, 200))
	}
	entries := log.entries
	allocationCount := testing.AllocsPerRun(100, func() {
		if _, err := machine.Apply(entries[:1], false); err != nil {
			t.Fatal(err)
		}
		entries = entries[1:]
	})
	require.Less(t, allocationCount, 20.0, "an entry of 100 writes allocates only the new State and nodes of the write buffer")
}

// RocksDB 11786: a read that fails while a scan skips a deleted range is reported.
func TestFailedReadInADeletedRangeIsAnError(t *testing.T) {
	log, node := new(testLog), newTestNode(t, 0)
	for row := range 3000 {
		if log.addPut(makeRowKey(row*7%3000), make([]byte, 100)); row%1000 == 999 {
			node.applyLog(firstShardID, log.finishEntry(), false)
			node.writeCheckpoint(firstShardID)
		}
	}
	log.addRangeDelete(makeRowKey(100), makeRowKey(2900), log.highest)
	for allowedCount, isInjected := 0, true; isInjected; allowedCount++ {
		node.files.SetInjector(nil)
		node.crashAndReopen()
		node.applyLog(firstShardID, log.entries, false)
		readCount := 0
		node.files.SetInjector(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				if readCount++; readCount == allowedCount+1 {
					return memfs.ErrInjected
				}
			}
			return nil
		})
		response, err := node.machines[firstShardID].Scan(&pb.ScanRequest{Span: &pb.Span{}, Reverse: allowedCount%2 == 1}, log.highest)
		if isInjected = readCount > allowedCount; isInjected {
			require.ErrorIs(t, err, memfs.ErrInjected, "failure of read %d", allowedCount+1)
		} else {
			require.Greater(t, allowedCount, 3)
			require.EqualValues(t, 200, response.GetScan().GetRowCount())
		}
	}
}

// The purge size limit relies on this bound, whatever is flushed and however well it compresses.
func TestMaxRawBytesBoundsTheRows(t *testing.T) {
	log, node := generateBacklog(10, 100), newTestNode(t, 0)
	node.applyLog(firstShardID, log.entries, false)
	machine := node.machines[firstShardID]
	for range 2 {
		require.GreaterOrEqual(t, machine.GetTree().GetMaxRawBytes(), uint64(1000*(len(makeRowKey(0))+200)))
		node.writeCheckpoint(firstShardID)
	}
}
