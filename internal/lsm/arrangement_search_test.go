package lsm

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilvane/tidemark/internal/hlc"
)

var searchedArrangementCount = flag.Uint64("arrangements", 20, "number of arrangements in BenchmarkArrangementSearch, from -seed on")

// drawnArrangement is a family that includes most of the named arrangements.
type drawnArrangement struct {
	// One row in visiblePeriod is never deleted. A delete covers up to width rows, and follows its put after lag others.
	versionCount, visiblePeriod, width, lag int
	isShuffled, isTight, hasOldCutoffs      bool
}

func drawArrangement(random *rand.Rand) drawnArrangement {
	drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
	return drawnArrangement{
		versionCount: drawValue(1, 1, 1, 3, 20, 100), visiblePeriod: drawValue(2, 5, 15, 30, 61, 150, 500, 2000),
		width: drawValue(1, 1, 3, 100), lag: drawValue(0, 50, 5000, 1<<30, 1<<30),
		isShuffled: random.IntN(3) > 0, isTight: random.IntN(3) > 0, hasOldCutoffs: random.IntN(2) == 0,
	}
}

func (drawn drawnArrangement) arrangeHistory(history *rowHistory) {
	rows, kind := history.random.Perm(arrangedDeleteCount/drawn.versionCount*drawn.visiblePeriod/(drawn.visiblePeriod-1)), kindAdjacentRange
	if !drawn.isShuffled {
		slices.Sort(rows)
	}
	if drawn.isTight {
		kind = kindTightRange
	}
	var pending []rowOperation
	deleteRows := func(remainingCount int) {
		for ; len(pending) > remainingCount; pending = pending[1:] {
			if history.addOperation(kind, pending[0].startRow, pending[0].endRow); drawn.hasOldCutoffs {
				history.operations[len(history.operations)-1].cutoff = pending[0].cutoff
			}
		}
	}
	for _, row := range slices.Repeat(rows, drawn.versionCount) {
		if history.putRows(row, row+1, 1); row%drawn.visiblePeriod != 0 {
			startRow := row + 1 - min(drawn.width, row%drawn.visiblePeriod)
			pending = append(pending, rowOperation{kind, startRow, row + 1, hlc.Timestamp(len(history.operations))})
		}
		deleteRows(drawn.lag)
	}
	deleteRows(0)
}

// BenchmarkArrangementSearch is BenchmarkArrangements for random arrangements, layouts and directions.
func BenchmarkArrangementSearch(b *testing.B) {
	for offset := range *searchedArrangementCount {
		random := rand.New(rand.NewPCG(*benchmarkSeed+offset, 0))
		drawn, layout, isReverse := drawArrangement(random), arrangedLayouts[random.IntN(len(arrangedLayouts))], random.IntN(2) == 0
		b.Run(fmt.Sprintf("seed=%d,%v,%s,reverse=%t", *benchmarkSeed+offset, drawn, layout.name, isReverse), func(b *testing.B) {
			history := &rowHistory{random: random}
			drawn.arrangeHistory(history)
			for b.Loop() {
				measureArrangement(b, history, layout.partCount, layout.tableCount, isReverse)
			}
		})
	}
}
