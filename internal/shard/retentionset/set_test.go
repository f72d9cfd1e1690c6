package retentionset

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

const keyCount = 24

// makeKey returns keys that are long enough for several blocks. The indexes 0 and keyCount give the missing bound.
func makeKey(index int) []byte { return bytes.Repeat([]byte{byte(index)}, min(index%keyCount, 1)*2000) }

func drawSpan(random *rand.Rand) keyspan.Span {
	start := random.IntN(keyCount)
	return keyspan.Span{Start: makeKey(start), End: makeKey(start + 1 + random.IntN(keyCount-start))}
}

// findInnermost takes sorted policies.
func findInnermost(policies []Policy, key []byte) (innermost Policy) {
	for _, policy := range policies {
		if policy.ContainsKey(key) {
			innermost = policy
		}
	}
	return innermost
}

func requireRegions(t *testing.T, set *Set, model []Policy, span keyspan.Span) {
	var regions []Policy
	for region, policy := range set.ListRegions(span) {
		require.True(t, !region.IsEmpty() && span.ContainsSpan(region))
		if len(regions) > 0 {
			previous := regions[len(regions)-1]
			require.False(t, previous.EndsAfter(region.Start) || previous.Timestamp == policy.Timestamp)
		}
		regions = append(regions, Policy{Span: region, Timestamp: policy.Timestamp})
	}
	for index := range keyCount {
		if key := makeKey(index); span.ContainsKey(key) {
			require.Equal(t, findInnermost(model, key).Timestamp, findInnermost(regions, key).Timestamp)
		}
	}
}

func TestSetMatchesAList(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var set *Set
		var model []Policy
		for step := range 100 {
			span := drawSpan(random)
			neighbors := set.FindNeighbors(span)
			isEqual := func(policy Policy) bool { return policy.Span.Equal(span) }
			isCrossed := slices.ContainsFunc(model, func(policy Policy) bool {
				return policy.Overlaps(span) && !policy.ContainsSpan(span) && !span.ContainsSpan(policy.Span)
			})
			require.Equal(t, isCrossed, neighbors.Crossing.Timestamp != 0)
			if isCrossed {
				continue
			}
			require.Equal(t, slices.ContainsFunc(model, isEqual), neighbors.Equal.Timestamp != 0)
			model = slices.DeleteFunc(model, isEqual)
			enclosing := slices.DeleteFunc(slices.Clone(model), func(policy Policy) bool { return !policy.ContainsSpan(span) })
			require.Equal(t, findInnermost(enclosing, span.Start).Timestamp, neighbors.Outer.Timestamp)
			if policy := (Policy{span, time.Minute, hlc.Timestamp(step + 1), uint64(step % 3)}); random.IntN(4) == 0 {
				set = set.RemovePolicy(span)
			} else {
				set, model = set.PutPolicy(policy), append(model, policy)
			}
			slices.SortFunc(model, func(left, right Policy) int { return CompareSpans(left.Span, right.Span) })

			boundary := makeKey(1 + random.IntN(keyCount-1))
			left, right := set.ClipTo(keyspan.Span{End: boundary}), set.ClipTo(keyspan.Span{Start: boundary})
			requireRegions(t, left, model, keyspan.Span{End: boundary})
			requireRegions(t, right, model, keyspan.Span{Start: boundary})
			var err error
			set, err = ImportSegments(left.AppendSet(right, boundary).ListSegments())
			require.NoError(t, err)
			require.Equal(t, len(model), set.GetCount())
			for index, actual := range slices.Collect(set.ListPolicies(keyspan.Span{})) {
				require.Equal(t, model[index].AuthorHash, actual.AuthorHash)
			}
			requireRegions(t, set, model, drawSpan(random))
		}
	}
}

func TestClassPermitsAtMostTheDocumentedLag(t *testing.T) {
	for keep := time.Second; keep < 100*365*24*time.Hour; keep += keep / 7 {
		class, permitted := Policy{Keep: keep}.GetClass(), min(max(keep/10, 10*time.Second), 24*time.Hour)
		require.Less(t, class, ClassCount)
		require.LessOrEqual(t, MinLag<<class, permitted)
	}
}

func FuzzImportSegments(f *testing.F) {
	f.Add((*Set)(nil).PutPolicy(Policy{keyspan.FromPrefix([]byte("a/")), time.Hour, 1, 0}).blocks[0].data)
	f.Add((*Set)(nil).PutPolicy(Policy{keyspan.FromPrefix([]byte("a/")), time.Hour, 1, 7}).blocks[0].data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if set, err := ImportSegments([]*lsm.MetadataSegment{NewSegment(data)}); err == nil {
			require.Len(t, slices.Collect(set.ListPolicies(keyspan.Span{})), set.GetCount())
		}
	})
}
