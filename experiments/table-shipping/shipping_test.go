// Package shipping compares a compaction on each of five replicas with one compaction whose output
// the leader sends to the other four. See journal/table-shipping.md.
//
//	go test -run - -bench . -benchtime 3x
package shipping

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	replicaCount     = 5
	channelCount     = 4000
	messagesPerFlush = 200_000
	chunkBytes       = 512 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func measureCPU(work func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	work()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// loadShard returns the erasure compaction of a shard of the main job: a merged table and three
// flushed ones, with 30% of the channels expired.
func loadShard(b *testing.B, directory string) *lsm.Compaction {
	engine, _, err := lsm.Open(lsm.Options{FS: osfs.New(), Directory: directory})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	trees, err := engine.CreateTrees([]lsm.TreeSpec{{ShardID: 1}})
	require.NoError(b, err)
	tree, random, clock := trees[0], rand.New(rand.NewPCG(1, 1)), hlc.MinValidTimestamp
	makeKey := func(channel int, kind byte, sequence uint64) []byte {
		return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "\x02load-%06d\x00\x15\x01%c", channel, kind), sequence)
	}
	putRow := func(key []byte, valueBytes int) {
		var half []byte
		for len(half) < valueBytes/2 {
			half = binary.LittleEndian.AppendUint64(half, random.Uint64())
		}
		clock++
		tree.Put(key, append(half, half...), clock, tombstone.RequestID{})
	}
	var messageCounts [channelCount]uint64
	for _, messageCount := range []int{6 * messagesPerFlush, messagesPerFlush, messagesPerFlush, messagesPerFlush} {
		for range messageCount {
			channel := int(math.Pow(channelCount, random.Float64())) * 2731 % channelCount
			messageCounts[channel]++
			putRow(makeKey(channel, 1, messageCounts[channel]), int(200*math.Exp(0.8*random.NormFloat64()-0.32)))
			putRow(makeKey(channel, 2, random.Uint64()), 24)
			if random.IntN(100) < 11 {
				putRow(makeKey(channel, 1, messageCounts[channel]-random.Uint64N(min(messageCounts[channel], 200))), 200)
			}
		}
		require.NoError(b, tree.BeginCheckpoint(nil, 0, clock).Publish())
	}
	tree.AddTombstones([]tombstone.Tombstone{{
		Span: keyspan.Span{End: makeKey(channelCount*3/10, 0, 0)}, RuleVersion: tombstone.CurrentRuleVersion, Cutoff: clock, Commit: clock + 1,
	}})
	require.NoError(b, tree.BeginCheckpoint(nil, clock+1, clock+1).Publish())
	return tree.PlanCompaction(lsm.PlanOptions{EraseThrough: clock + 1})
}

// receiveTable stores a table as its writer would, and returns its checksum.
func receiveTable(b *testing.B, connection net.Conn, path string) (checksum uint32) {
	file, err := osfs.New().Create(path)
	assert.NoError(b, err)
	chunk := make([]byte, chunkBytes)
	for offset, count := int64(0), chunkBytes; count == chunkBytes; offset += chunkBytes {
		count, _ = io.ReadFull(connection, chunk)
		checksum = crc32.Update(checksum, checksumTable, chunk[:count])
		_, err := file.WriteAt(chunk[:count], offset)
		assert.NoError(b, err)
		assert.NoError(b, file.StartWriteback())
	}
	assert.NoError(b, file.Sync())
	assert.NoError(b, file.Close())
	return checksum
}

// shipTable reads the table once, and sends it to four followers over loopback.
func shipTable(b *testing.B, path string, config *tls.Config) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer func() { require.NoError(b, listener.Close()) }()
	var receivers sync.WaitGroup
	var checksums [replicaCount - 1]uint32
	expected := crc32.New(checksumTable)
	writers := []io.Writer{expected}
	for follower := range checksums {
		sender, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(b, err)
		receiver, err := listener.Accept()
		require.NoError(b, err)
		if config != nil {
			sender, receiver = tls.Client(sender, &tls.Config{InsecureSkipVerify: true}), tls.Server(receiver, config)
		}
		writers = append(writers, sender)
		receivers.Go(func() { checksums[follower] = receiveTable(b, receiver, fmt.Sprint(path, ".copy", follower)) })
	}
	source, err := os.Open(path)
	require.NoError(b, err)
	_, err = io.CopyBuffer(io.MultiWriter(writers...), struct{ io.Reader }{source}, make([]byte, chunkBytes))
	require.NoError(b, err)
	require.NoError(b, source.Close())
	for _, writer := range writers[1:] {
		require.NoError(b, writer.(net.Conn).Close())
	}
	receivers.Wait()
	for _, actual := range checksums {
		require.Equal(b, expected.Sum32(), actual)
	}
}

// BenchmarkShipping reports the CPU time of all five replicas, per byte of the compaction's output.
// Shipping is not charged for removing the followers' inputs, which favors it.
func BenchmarkShipping(b *testing.B) {
	server := httptest.NewUnstartedServer(nil) // Only its certificate is used.
	server.StartTLS()
	server.Close()
	totals, outputBytes := map[string]time.Duration{}, int64(0)
	for b.Loop() {
		directory := b.TempDir()
		compaction := loadShard(b, directory)
		compactionTime := measureCPU(func() { require.NoError(b, compaction.Run()) })
		paths, err := filepath.Glob(filepath.Join(directory, "*.table"))
		require.NoError(b, err)
		require.Len(b, paths, 1)
		info, err := os.Stat(paths[0])
		require.NoError(b, err)
		outputBytes += info.Size()
		totals["every-replica"] += replicaCount * compactionTime
		for name, config := range map[string]*tls.Config{"shipping": nil, "shipping-tls": server.TLS} {
			totals[name] += compactionTime + measureCPU(func() { shipTable(b, paths[0], config) })
			copies, _ := filepath.Glob(paths[0] + ".copy*")
			for _, path := range copies {
				require.NoError(b, os.Remove(path))
			}
		}
	}
	for name, total := range totals {
		b.ReportMetric(float64(total)/float64(outputBytes), name+"-ns/B")
	}
	b.ReportMetric(float64(outputBytes>>20)/float64(b.N), "output-MiB")
}
