package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func TestResultListMatchesAMap(t *testing.T) {
	random, list, expected := rand.New(rand.NewPCG(1, 2)), resultList{}, map[uint64]storedResult{}
	var lowest, highest uint64
	for step := range hlc.Timestamp(40_000) {
		highest += random.Uint64N(4)
		sequence := []uint64{highest, lowest + random.Uint64N(highest-lowest+1)}[random.IntN(2)]
		actual, isFound := list.findResult(sequence)
		if result, isExpected := expected[sequence]; isFound != isExpected || actual != result {
			t.Fatalf("sequence %d: expected %v, actual %v", sequence, result, actual)
		}
		result := storedResult{sequence: sequence, timestamp: step}
		if list.addResult(result); !isFound {
			expected[sequence] = result
		}
		switch random.IntN(3000) {
		case 0:
			lowest = sequence
			list.removeBelow(lowest)
			maps.DeleteFunc(expected, func(sequence uint64, _ storedResult) bool { return sequence < lowest })
		case 1:
			isOld := func(result storedResult) bool { return result.timestamp+1000 < step }
			list.removeIf(isOld)
			maps.DeleteFunc(expected, func(_ uint64, result storedResult) bool { return isOld(result) })
		}
	}
	var actual []uint64
	for result := range list.listResults {
		actual = append(actual, result.sequence)
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), actual)
}
