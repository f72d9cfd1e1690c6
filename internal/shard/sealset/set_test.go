package sealset

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

func TestSetMatchesAnArrayOfKeys(t *testing.T) {
	const keyCount = 60
	maxBlockCount := 0
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The first and last bounds are empty. Long keys fill several blocks, and zero bytes make abbreviations tie.
		bounds := make([][]byte, keyCount+1)
		for index := 1; index < keyCount; index++ {
			bounds[index] = slices.Concat([]byte{byte(index / 8)}, make([]byte, seed%12), []byte{byte(index % 8)}, make([]byte, seed%3*3000))
		}
		drawSpan := func(maxLength int) keyspan.Span {
			start := random.IntN(keyCount)
			return keyspan.Span{Start: bounds[start], End: bounds[min(start+1+random.IntN(maxLength), keyCount)]}
		}
		var set *Set
		var expected [keyCount]hlc.Timestamp
		var expectedNames [keyCount][]string
		for step := range hlc.Timestamp(200) {
			spans, timestamp := keyspan.Merge([]keyspan.Span{drawSpan(1), drawSpan(2), drawSpan(1 + random.IntN(20))}), hlc.Timestamp(0)
			kind, name := random.IntN(20), []string{"", "first", "second"}[random.IntN(3)]
			switch {
			case kind == 0:
				retained := drawSpan(keyCount)
				set, spans = set.ClipTo(retained), retained.ListKeysOutside()
			case kind < 4:
				set = set.RemoveName(spans, name)
			case kind < 7:
				set = set.RemoveSpans(spans)
			default:
				set, timestamp = set.AddSpans(spans, name, step+1), step+1
			}
			var err error
			set, err = ImportSegments(set.ListSegments())
			require.NoError(t, err)
			listedSpan := drawSpan(keyCount)
			listed := slices.Collect(set.ListSeals(listedSpan))
			for index, key := range bounds[:keyCount] {
				if slices.ContainsFunc(spans, func(span keyspan.Span) bool { return span.ContainsKey(key) }) {
					others := slices.DeleteFunc(expectedNames[index], func(other string) bool { return other == name })
					switch {
					case timestamp != 0:
						expected[index], expectedNames[index] = timestamp, slices.Sorted(slices.Values(append(others, name)))
					case kind > 0 && kind < 4 && len(others) > 0:
						expectedNames[index] = others
					default:
						expected[index], expectedNames[index] = 0, nil
					}
				}
				require.True(t, set.ContainsKey(key) == (expected[index] != 0), "seed %d, step %d, key %d", seed, step, index)
				position := slices.IndexFunc(listed, func(seal Seal) bool { return seal.ContainsKey(key) })
				require.True(t, (position >= 0) == (expected[index] != 0 && listedSpan.ContainsKey(key)))
				require.True(t, position < 0 || listed[position].Timestamp == expected[index])
				require.True(t, position < 0 || slices.Equal(listed[position].ListNames(), expectedNames[index]))
			}
			require.Len(t, slices.Collect(set.ListSeals(keyspan.Span{})), set.GetCount())
			maxBlockCount = max(maxBlockCount, len(set.getBlocks()))
		}
	}
	require.Greater(t, maxBlockCount, 5)
}

func makeTenantSpan(tenant int) keyspan.Span {
	return keyspan.FromPrefix(fmt.Appendf(nil, "tenant/%08d/", tenant))
}

// sealEvenTenants returns a set of sealCount seals.
func sealEvenTenants(sealCount int) (set *Set) {
	spans := make([]keyspan.Span, sealCount)
	for index := range spans {
		spans[index] = makeTenantSpan(2 * index)
	}
	return set.AddSpans(spans, "offboarding", 1)
}

func TestOneChangeAmongAMillionSealsRewritesOneBlock(t *testing.T) {
	before := sealEvenTenants(1_000_000)
	added := makeTenantSpan(777_777)
	after := before.AddSpans([]keyspan.Span{added}, "added", 2)
	require.False(t, before.ContainsKey(added.Start))
	require.True(t, after.ContainsKey(added.Start))
	stored, writtenBytes := before.ListSegments(), 0
	for _, segment := range after.ListSegments() {
		if !slices.Contains(stored, segment) {
			writtenBytes += len(segment.Data)
		}
	}
	require.Less(t, writtenBytes, maxBlockBytes+100)
	require.Zero(t, testing.AllocsPerRun(10, func() { after.ContainsKey(added.Start) }))
}

func TestMalformedBlocksAreRefused(t *testing.T) {
	valid := sealEvenTenants(1).blocks[0]
	for length := range valid.data {
		_, err := ImportSegments([]*lsm.MetadataSegment{NewSegment(valid.data[:length])})
		require.Error(t, err)
	}
	for _, segments := range [][]*lsm.MetadataSegment{{valid.segment, valid.segment}, {NewSegment(bytes.Repeat(valid.data, 2))}} {
		_, err := ImportSegments(segments)
		require.Error(t, err)
	}
}

// BenchmarkContainsKey looks up keys of tenants that lie between the seals.
func BenchmarkContainsKey(b *testing.B) {
	for _, sealCount := range []int{0, 1000, 1_000_000} {
		for _, tenantCount := range []int{1 << 10, 1 << 18} {
			b.Run(fmt.Sprintf("seals=%d/tenants=%d", sealCount, tenantCount), func(b *testing.B) {
				set, keys := sealEvenTenants(sealCount), make([][]byte, tenantCount)
				for index := range keys {
					keys[index] = fmt.Appendf(nil, "tenant/%08d/general/1", 2*rand.IntN(sealCount+1)+1)
				}
				for index := 0; b.Loop(); index++ {
					if set.ContainsKey(keys[index&(tenantCount-1)]) {
						b.Fatal("a key between two seals is sealed")
					}
				}
			})
		}
	}
}

func BenchmarkAddSpanToAMillion(b *testing.B) {
	set := sealEvenTenants(1_000_000)
	for b.Loop() {
		set.AddSpans([]keyspan.Span{makeTenantSpan(2*rand.IntN(1_000_000) + 1)}, "added", 2)
	}
}
