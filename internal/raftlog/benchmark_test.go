package raftlog

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSync times one durable batch of 400-byte entries on real files that are not yet recycled.
func BenchmarkSync(b *testing.B) {
	for _, entryCount := range []int{1, 16, 128, 1024} {
		b.Run(fmt.Sprintf("entries=%d", entryCount), func(b *testing.B) {
			world := simenv.NewWorld(1)
			process := world.StartProcess()
			log, err := Open(Options{
				FS: osfs.New(), Directory: b.TempDir(), Loop: process, Executor: process, SegmentBytes: 64 << 20,
				Random: world.NewRandom(), OnFailure: func(err error) { b.Fatal(err) },
			})
			require.NoError(b, err)
			group := log.OpenGroup(firstKey, 0, 1)
			log.FinishRecovery()
			entries := []raft.Entry{makeEntry(0, 1, string(make([]byte, 400)))}
			startCPU := getProcessCPU(b)
			for b.Loop() {
				for range entryCount {
					entries[0].Index++
					group.Append(entries, HardState{Term: 1}, 1)
				}
				world.RunFor(time.Second)
				group.ReleaseCache(entries[0].Index)
			}
			b.ReportMetric(float64((getProcessCPU(b)-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
			require.NoError(b, log.Close())
		})
	}
}
