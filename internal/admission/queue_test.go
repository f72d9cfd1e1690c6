package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/tuple"
)

func TestFlowsGetEqualCostsAtEachLevel(t *testing.T) {
	var queue Queue[string]
	for index := range uint64(10_000) {
		queue.PushValue("many prefixes", 1, 1, index)
		queue.PushValue("small", 1, 2, 1)
		queue.PushValue("large", 100, 2, 2)
	}
	costs := map[string]int64{}
	for range 6000 {
		queuedCost := queue.GetCost()
		costs[queue.PopNext()] += queuedCost - queue.GetCost()
	}
	require.InDelta(t, costs["many prefixes"], costs["small"]+costs["large"], 100+quantum)
	require.InDelta(t, costs["small"], costs["large"], 100+quantum)
}

func TestLongestFlowLosesItsOldestValues(t *testing.T) {
	var queue Queue[int]
	for index := range 100 {
		queue.PushValue(index, 1, 1, 1)
		if index%10 == 0 {
			queue.PushValue(-1, 1, 1, 2)
			queue.PushValue(-1, 1, 2, uint64(index))
		}
	}
	for index := range 90 {
		require.Equal(t, index, queue.PopLongest())
	}
}

// The reference is one slice for each path.
func TestQueueReturnsEachValueOnceAndInThePathsOrder(t *testing.T) {
	type path [3]uint64
	random, expected, paths := rand.New(rand.NewPCG(1, 2)), map[path][]int{}, map[int]path{}
	var queue Queue[int]
	requireOldest := func(value int) {
		require.Equal(t, expected[paths[value]][0], value)
		expected[paths[value]] = expected[paths[value]][1:]
		delete(paths, value)
	}
	for step := range 200_000 {
		switch choice := random.IntN(100); {
		case queue.GetCount() == 0 || choice < 45+10*(step/2000%2):
			added := path{random.Uint64N(2), random.Uint64N(3), random.Uint64N(4)}
			queue.PushValue(step, 1+random.Int64N(9), added[:]...)
			paths[step], expected[added] = added, append(expected[added], step)
		case choice < 85:
			require.Equal(t, queue.PeekNext(), queue.PeekNext())
			requireOldest(queue.PopNext())
		case choice < 99:
			requireOldest(queue.PopLongest())
		default:
			remainder := random.IntN(50)
			queue.RemoveValues(func(value int) bool { return value%50 == remainder })
			for value, removed := range paths {
				if value%50 == remainder {
					expected[removed] = slices.DeleteFunc(expected[removed], func(other int) bool { return other == value })
					delete(paths, value)
				}
			}
		}
		require.Len(t, paths, queue.GetCount())
	}
	queue.RemoveValues(func(int) bool { return true })
	require.Zero(t, queue.GetCost())
	require.Empty(t, queue.flows)
}

func TestPrefixesAreTheFirstTwoElements(t *testing.T) {
	for name, makeKey := range map[string]func(first, second, third int) []byte{
		"integers": func(first, second, third int) []byte { return tuple.MustPack(first<<20, -second, third) },
		"strings": func(first, second, third int) []byte {
			return tuple.MustPack("workspace/"+string(rune('a'+first)), []byte{byte(second)}, third)
		},
		"UUIDs": func(first, second, third int) []byte {
			return tuple.MustPack(tuple.UUID{15: byte(first)}, tuple.UUID{15: byte(second)}, third)
		},
		"text": func(first, second, third int) []byte {
			return []byte("tenant" + string(rune('a'+first)) + "/channel" + string(rune('a'+second)) + ":" + string(rune('a'+third)))
		},
	} {
		hashKey := func(first, second, third int) (hashes [2]uint64) {
			hashes[0], hashes[1] = HashPrefixes(makeKey(first, second, third))
			return hashes
		}
		require.Equal(t, hashKey(1, 1, 1), hashKey(1, 1, 2), name)
		require.Equal(t, hashKey(1, 1, 1)[0], hashKey(1, 2, 1)[0], name)
		require.NotEqual(t, hashKey(1, 1, 1)[1], hashKey(1, 2, 1)[1], name)
		require.NotEqual(t, hashKey(1, 1, 1)[0], hashKey(2, 1, 1)[0], name)
	}
	for code := range 256 {
		for length := range 20 {
			require.NotPanics(t, func() { HashPrefixes(slices.Repeat([]byte{byte(code)}, length)) })
		}
	}
}

// Each value is of another tenant, which is the most expensive case.
func BenchmarkQueue(b *testing.B) {
	var queue Queue[int]
	key := tuple.MustPack("load-000000", 7, "message")
	for index := 0; b.Loop(); index++ {
		key[9], key[10], key[11] = byte(index>>12)|1, byte(index>>6)|128, byte(index)|128
		first, second := HashPrefixes(key)
		if queue.PushValue(index, 1, 1, uint64(index/64%10), first, second); queue.GetCount() > 2000 {
			queue.PopNext()
		}
	}
}
