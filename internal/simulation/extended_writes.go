package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

const (
	// One seed in extendedSeedDivisor has stamped keys, adds and lists of preconditions.
	extendedSeedDivisor = 5
	// The counter and the channel of a key's index follow that key.
	counterSuffix, channelSuffix = "#counter", "/"
	// No write has a key with absentSuffix.
	absentSuffix = "#absent"
	// maxAddCount is the number of powers of four in a total.
	maxAddCount = 31
	// valueTimestampOffset follows the marker of a value.
	valueTimestampOffset = uint32(len(marker{}))
)

func makeCounterKey(index int) []byte { return append(makeKey(index), counterSuffix...) }

func makeChannelPrefix(index int) []byte { return append(makeKey(index), channelSuffix...) }

func isCounterKey(key []byte) bool { return bytes.HasSuffix(key, []byte(counterSuffix)) }

// restorePlaceholder returns the value that was sent for row, if a timestamp in it is the right one.
func restorePlaceholder(row *pb.Row) []byte {
	if len(row.Value) != int(valueTimestampOffset)+len(pb.TimestampPlaceholder) {
		return row.Value
	}
	restored := binary.BigEndian.Uint64(row.Value[valueTimestampOffset:]) ^ ^row.Timestamp
	return pb.SubstituteTimestamp(row.Value, new(valueTimestampOffset), restored)
}

func (cluster *cluster) makeStampedPut(index int) *pb.Mutation {
	prefix := makeChannelPrefix(index)
	put := &pb.Mutation{
		Key: append(prefix, pb.TimestampPlaceholder...), Value: cluster.drawValue(),
		Computation: &pb.Computation{KeyTimestampOffset: new(uint32(len(prefix)))},
	}
	if cluster.random.IntN(2) == 0 {
		put.Value = append(put.Value[:valueTimestampOffset], pb.TimestampPlaceholder...)
		put.Computation.ValueTimestampOffset = new(valueTimestampOffset)
	}
	return put
}

// makeAdds returns the next add of a counter, or none if its total is used up.
func (cluster *cluster) makeAdds(index int) []*pb.Mutation {
	key := makeCounterKey(index)
	count := cluster.history.addCounts[string(key)]
	if count == maxAddCount {
		return nil
	}
	cluster.history.addCounts[string(key)]++
	return []*pb.Mutation{{Key: key, Computation: &pb.Computation{Add: new(int64(1) << (2 * count))}}}
}

// drawBusyIndex returns one of a few indexes on different shards, so that writes contend.
func (cluster *cluster) drawBusyIndex() int {
	return cluster.random.IntN(3) * (cluster.keyCount - 1) / 2
}

func (cluster *cluster) drawExtendedWrite() *pb.WriteRequest {
	random, write := cluster.random, &pb.WriteRequest{}
	if random.IntN(3) == 0 {
		write = cluster.drawWrite()
	}
	for _, index := range slices.Compact([]int{cluster.drawBusyIndex(), cluster.drawBusyIndex()}[:1+random.IntN(2)]) {
		if random.IntN(2) == 0 {
			write.Mutations = append(write.Mutations, cluster.makeAdds(index)...)
		}
		if len(write.Mutations) == 0 || random.IntN(2) == 0 {
			write.Mutations = append(write.Mutations, cluster.makeStampedPut(index))
		}
	}
	for count := drawElement(random, 0, 0, 1, 2, 3); count > 0 && write.Precondition == nil; count-- {
		precondition := &pb.Precondition{Key: cluster.drawKey(), IfAbsent: true}
		if key, commit := cluster.drawRecentPut(); key != nil && random.IntN(3) > 0 {
			precondition = &pb.Precondition{Key: key, IfTimestamp: commit}
		}
		write.Preconditions = append(write.Preconditions, precondition)
	}
	return write
}

// runAddBurst starts several writes with one home key and one counter, so that all but the first can form a counter group.
func (cluster *cluster) runAddBurst() {
	random, client := cluster.random, drawElement(cluster.random, cluster.clients...)
	homeIndex, counterIndex := random.IntN(cluster.keyCount), random.IntN(cluster.keyCount)
	for count := 3 + random.IntN(4); count > 0 && cluster.history.activeCount < 2*maxActiveCount; count-- {
		put := &pb.Mutation{Key: makeKey(drawElement(random, homeIndex, homeIndex, cluster.drawBusyIndex())), Value: cluster.drawValue()}
		write := &pb.WriteRequest{
			Mutations:     append(cluster.makeAdds(counterIndex), put),
			Preconditions: []*pb.Precondition{{Key: append(makeKey(homeIndex), absentSuffix...), IfAbsent: true}},
		}
		client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
	}
}

// scheduleExtendedWrites also polls the channels, and splits them at timestamps that are about to be issued.
func (cluster *cluster) scheduleExtendedWrites() {
	cluster.scheduleRepeated(6*cluster.callInterval, cluster.runAddBurst)
	cluster.scheduleRepeated(2*cluster.callInterval, func() {
		for count := 1 + cluster.random.IntN(3); count > 0 && cluster.history.activeCount < maxActiveCount; count-- {
			drawElement(cluster.random, cluster.clients...).runWrite(cluster.drawExtendedWrite(), cutoffFromClient, func(*pb.Error) {})
		}
	})
	cluster.scheduleRepeated(2*cluster.callInterval, func() {
		if cluster.history.activeCount < maxActiveCount {
			scan := &pb.ScanRequest{Span: pb.NewSpan(keyspan.FromPrefix(makeKey(cluster.drawBusyIndex())))}
			drawElement(cluster.random, cluster.clients...).runRead(&pb.Request{Scan: scan}, func(*pb.Error) {})
		}
	})
	cluster.scheduleRepeated(cluster.loadDuration/2, func() {
		now := max(hlc.FromTime(cluster.world.GetWallTime()), hlc.Timestamp(cluster.history.highestTimestamp))
		boundary := now.Add(drawDuration(cluster.random, time.Millisecond, cluster.loadDuration))
		key := binary.BigEndian.AppendUint64(makeChannelPrefix(cluster.drawBusyIndex()), uint64(boundary))
		cluster.callAnyNode(func(gateway *node.Node) {
			gateway.Directory.SplitShard(key, func(failure *pb.Error) { cluster.countOutcome("split of a channel", failure) })
		}, func(*pb.Error) {})
	})
}

// recordExtension adds the stamped puts, the adds and the list of preconditions of write to record.
func (history *history) recordExtension(record *checker.Write, write *pb.WriteRequest) {
	if !write.IsExtended() {
		return
	}
	extension := new(checker.Extension)
	for _, mutation := range write.Mutations {
		key := string(mutation.Key)
		if mutation.IsAdd() {
			extension.Adds = append(extension.Adds, checker.Add{Key: key, Delta: mutation.Computation.GetAdd()})
		} else if offset, hash := int(mutation.Computation.GetKeyTimestampOffset()), checker.HashValue(mutation.Value); mutation.HasStampedKey() {
			put := checker.StampedPut{Prefix: key[:offset], Suffix: key[offset+len(pb.TimestampPlaceholder):], Value: hash}
			extension.StampedPuts, history.markers[marker(mutation.Value)] = append(extension.StampedPuts, put), hash
		}
	}
	for _, precondition := range write.Preconditions {
		extension.Preconditions = append(extension.Preconditions, checker.Precondition{Key: string(precondition.Key), Timestamp: precondition.IfTimestamp})
	}
	record.Extension = extension
}

func (cluster *cluster) recordFailedPrecondition(record *checker.Write, failure *pb.Error) {
	if failure.AddPosition != 0 {
		cluster.reportFailure("an add has failed: %v", failure)
	} else if record.Extension != nil && len(record.Extension.Preconditions) > 0 {
		record.Precondition = &record.Extension.Preconditions[failure.PreconditionIndex]
	}
}

// separateCounters moves the counters among the rows of a feed's copy to read.Counters.
func (history *history) separateCounters(read *checker.Read) {
	read.Rows = slices.DeleteFunc(read.Rows, func(row checker.Row) bool {
		total, since, isCounter := pb.DecodeCounter(history.counterValues[row.Value])
		if isCounter {
			read.Counters = append(read.Counters, checker.CounterRow{Key: row.Key, Total: total, Since: since, Timestamp: row.Timestamp})
		}
		return isCounter
	})
}

// joinCounters reverses separateCounters.
func (history *history) joinCounters(read checker.Read) checker.Read {
	for _, counter := range read.Counters {
		value := pb.EncodeCounter(counter.Total, counter.Since)
		history.counterValues[checker.HashValue(value)] = value
		read.Rows = append(slices.Clip(read.Rows), checker.Row{Key: counter.Key, Value: checker.HashValue(value), Timestamp: counter.Timestamp})
	}
	return read
}
