package security

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestPolicySizeIsLinearInTheRoles(t *testing.T) {
	const count = 1000
	shared := &pb.Role{Name: "shared"}
	list := &pb.RoleList{Roles: []*pb.Role{shared}}
	for index := range count {
		user := fmt.Sprint("user", index)
		shared.Users = append(shared.Users, user)
		shared.ReadSpans = append(shared.ReadSpans, &pb.Span{Start: fmt.Appendf(nil, "%04d/a", index), End: fmt.Appendf(nil, "%04d/b", index)})
		own := &pb.Span{Start: fmt.Appendf(nil, "%04d/b", index), End: fmt.Appendf(nil, "%04d/c", index)}
		list.Roles = append(list.Roles, &pb.Role{Name: user, Users: []string{user}, ReadSpans: []*pb.Span{own}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	policy := NewPolicy(list)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(count*10_000))
	scan := &pb.Request{Scan: &pb.ScanRequest{Span: &pb.Span{Start: []byte("0007/a"), End: []byte("0007/c")}}}
	require.Nil(t, policy.AuthorizeRequest("user7", scan))
	require.NotNil(t, policy.AuthorizeRequest("user8", scan))
}

func TestUnionOfSetsMatchesTheirMergedSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSpan := func(maxLength int) *pb.Span {
		start := random.IntN(30)
		span := keyspan.Span{Start: []byte{byte(start)}, End: []byte{byte(start + 1 + random.IntN(maxLength))}}
		if start == 0 {
			span.Start = nil
		} else if span.End[0] >= 30 {
			span.End = nil
		}
		return pb.NewSpan(span)
	}
	for range 2000 {
		var union spanUnion
		var all []*pb.Span
		for range 1 + random.IntN(4) {
			spans := []*pb.Span{drawSpan(5), drawSpan(5), drawSpan(5)}
			union, all = append(union, newSpanSet(spans)), append(all, spans...)
		}
		merged, span := newSpanSet(all), drawSpan(12).GetKeySpan()
		enclosing, found := merged.findSpan(span.Start)
		require.Equal(t, found, union.containsKey(span.Start))
		require.Equal(t, found && enclosing.ContainsSpan(span), union.containsSpan(span))
		var shared []keyspan.Span
		for _, candidate := range merged {
			if candidate.Overlaps(span) {
				shared = append(shared, candidate.Intersect(span))
			}
		}
		clipped, found := union.clipSpan(span)
		require.Equal(t, len(shared) > 0, found)
		if found {
			require.True(t, clipped.Equal(keyspan.Span{Start: shared[0].Start, End: shared[len(shared)-1].End}))
		}
	}
}
