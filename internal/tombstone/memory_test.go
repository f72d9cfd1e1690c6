package tombstone

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// BenchmarkMemoryEstimate compares EstimateMemoryBytes with the heap.
func BenchmarkMemoryEstimate(b *testing.B) {
	const count = 200_000
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, width := range []int{1, 1e8} {
		b.Run(fmt.Sprintf("width=%d", width), func(b *testing.B) {
			for b.Loop() {
				var index *Index
				heapBytes, random := measureHeap(), rand.New(rand.NewPCG(1, 2))
				for commit := range hlc.Timestamp(count) {
					start := random.IntN(1e9)
					span := keyspan.Span{Start: fmt.Appendf(nil, "t/%010d", start), End: fmt.Appendf(nil, "t/%010d", start+width)}
					index = index.Insert([]Tombstone{{Span: span, Cutoff: commit + 1, Commit: commit + 2, RuleVersion: CurrentRuleVersion}})
				}
				b.ReportMetric((measureHeap()-heapBytes)/count, "heap-B/tombstone")
				b.ReportMetric(float64(index.EstimateMemoryBytes())/count, "estimated-B/tombstone")
			}
		})
	}
}
