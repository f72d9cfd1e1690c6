package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkLookUpKeys reads chunks of 1,000 keys from a tree of 1,000,000 rows, together and one by one.
func BenchmarkLookUpKeys(b *testing.B) {
	const rowCount, keyCount = 1_000_000, 1000
	tree, value := newLoadedTree(b, 32<<20, 1<<30), make([]byte, 200)
	for index := range rowCount {
		tree.putRow(makeChannelKey(index%2*2, index*7919%rowCount), value)
	}
	for _, chunk := range []struct {
		name            string
		channel, stride int
	}{{"empty-span", 1, 1}, {"adjacent-rows", 0, 2}, {"scattered-rows", 0, rowCount / keyCount}} {
		var keys [][]byte
		for index := range keyCount {
			keys = append(keys, makeChannelKey(chunk.channel, index*chunk.stride))
		}
		b.Run(chunk.name+"/batch", func(b *testing.B) {
			for b.Loop() {
				_, err := tree.peekView().LookUpKeys(keys, 0, tree.clock)
				require.NoError(b, err)
			}
		})
		b.Run(chunk.name+"/gets", func(b *testing.B) {
			for b.Loop() {
				for _, key := range keys {
					_, _, err := tree.peekView().findRow(key, tree.clock)
					if err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
