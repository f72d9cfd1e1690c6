package comparison

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	channelCount, messagesPerChannel = 20_000, 200
	rowCount                         = channelCount * messagesPerChannel
	pageRowCount                     = 50
	valueBytes                       = 200
	cacheBytes                       = 2 << 30
)

var (
	channelPrefixes = func() (prefixes [][]byte) {
		for channel := range channelCount + 1 {
			prefixes = append(prefixes, fmt.Appendf(nil, "tenant%06d/%d/", channel/8, channel%8))
		}
		return prefixes
	}()
	randomBytes = func() []byte {
		content := make([]byte, 16<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		return content
	}()
)

// Rows are numbered in key order.
func appendKey(key []byte, row int) []byte {
	return binary.BigEndian.AppendUint64(append(key, channelPrefixes[row/messagesPerChannel]...), uint64(row))
}

// appendValue appends a value that compresses 2:1.
func appendValue(value []byte, row int) []byte {
	half := randomBytes[row*valueBytes/2%(len(randomBytes)-valueBytes):][:valueBytes/2]
	return append(append(value, half...), half...)
}

func getChannelSpan(channel int) keyspan.Span {
	return keyspan.Span{Start: channelPrefixes[channel], End: channelPrefixes[channel+1]}
}

// measureCPU returns the process's CPU nanoseconds for each of the count operations that run performs.
func measureCPU(count int, run func()) float64 {
	getCPU := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getCPU()
	run()
	return float64(getCPU()-start) / float64(count)
}

// measureWarmReads runs the same random reads twice, and returns the CPU nanoseconds of each the second time.
func measureWarmReads(read func(row int)) float64 {
	const readCount = 200_000
	run := func() {
		random := rand.New(rand.NewPCG(1, 1))
		for range readCount {
			read(random.IntN(rowCount))
		}
	}
	run()
	return measureCPU(readCount, run)
}
