package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	trimmedStart = 4
	trimmedBound = "purged-bound"
)

var trimmedSpans = []keyspan.Span{{End: []byte(trimmedBound)}, {Start: []byte(trimmedBound)}, {}}

// listShardVariants returns every combination of a log's end, a gap, and the lists that can name one purge.
func listShardVariants(index int) (variants []*recoverypb.ShardPlan) {
	span, named := trimmedSpans[index], [][]string{nil, {"0000000a"}}
	gaps := [][]*shardpb.LogGap{nil}
	for bits := range 4 {
		gaps = append(gaps, []*shardpb.LogGap{{StartTimestamp: 1, EndTimestamp: 3, UnresolvedPurges: named[bits&1], ResolvedPurges: named[bits>>1]}})
	}
	for _, logGaps := range gaps {
		for bits := range 8 {
			variants = append(variants, &recoverypb.ShardPlan{
				Shard: &pb.ShardDescriptor{Id: uint64(2 + index), Start: span.Start, End: span.End}, LastEntry: new(recoverypb.Position), LogGaps: logGaps,
				KeptThrough: uint64(2 + 2*(bits&1)), UnresolvedPurges: named[bits>>1&1], KeptPurges: named[bits>>2],
			})
		}
	}
	return variants
}

func listPurgeVariants(span keyspan.Span) (purges []*pb.Purge) {
	for commit := uint64(1); commit <= trimmedStart+1; commit++ {
		for _, suffix := range []string{"0000000a", "0000000b"} {
			purges = append(purges, &pb.Purge{Id: fmt.Sprintf("%016x-%s", commit, suffix), CommitTimestamp: commit, Spans: []*pb.Span{pb.NewSpan(span)}})
		}
	}
	return purges
}

func isInWindows(windows []PurgeWindow, purge *pb.Purge) bool {
	return slices.ContainsFunc(windows, func(window PurgeWindow) bool {
		return window.After < purge.CommitTimestamp && purge.CommitTimestamp <= window.Through && purge.OverlapsSpan(window.Span)
	})
}

// checkTrimming trims full while the receipts through absentThrough are absent, and those through expiredThrough may be.
func checkTrimming(t *testing.T, full History, purges []*pb.Purge, absentThrough, expiredThrough uint64) (isTrimmed bool) {
	trimmer := full.NewPlanTrimmer(0)
	windows := append(trimmer.ListWindows(), trimmer.ListExpiredWindows(expiredThrough)...)
	for _, purge := range purges {
		if purge.CommitTimestamp > absentThrough && isInWindows(windows, purge) {
			trimmer.AddPurge(purge)
		}
	}
	trimmed := History{trimmer.Finish(expiredThrough)}
	if trimmed[0] == nil {
		require.Less(t, absentThrough, expiredThrough, "only a receipt that outlasts the expiry prevents the trimming")
		return false
	}
	require.NotContains(t, string(shardpb.MustMarshal(trimmed[0])), trimmedBound)
	for _, purge := range purges {
		expected, actual := full.FindGivingUp(purge) != nil, trimmed.FindGivingUp(purge) != nil
		hasReceipt, isLost := purge.CommitTimestamp > absentThrough, purge.CommitTimestamp > expiredThrough
		isWrong := hasReceipt && expected != actual || !isLost && expected && !actual
		if isWrong || expected && !trimmed.MayHaveGivenUp(purge) || actual && !isInWindows(trimmed.ListPurgeWindows(), purge) {
			require.Fail(t, "the trimmed plan differs", "%v is given up: expected %t, actual %t\n%v\n%v", purge, expected, actual, full, trimmed)
		}
	}
	return true
}

// A receipt keeps its state, one that returns after its expiry is given up if it was, and so is a purge whose receipt was lost.
func TestTrimmedPlanGivesUpTheSamePurges(t *testing.T) {
	trimmedCount := 0
	for _, left := range listShardVariants(0) {
		for _, right := range listShardVariants(1) {
			full := History{{StartTimestamp: trimmedStart, Shards: []*recoverypb.ShardPlan{left, right}}}
			require.True(t, full.CanTrim(0))
			for _, span := range trimmedSpans {
				for bits := range uint64(16) {
					if checkTrimming(t, full, listPurgeVariants(span), bits&3, bits>>2) {
						trimmedCount++
					}
				}
			}
		}
	}
	t.Logf("trimmed %d plans", trimmedCount)
	require.Positive(t, trimmedCount)
}

func TestPlanWithALostShardKeepsNoOtherBound(t *testing.T) {
	lost := listShardVariants(1)[0]
	lost.LastEntry = nil
	intact, damaged := &Plan{Shards: listShardVariants(0)[:1]}, &Plan{Shards: []*recoverypb.ShardPlan{lost}}
	require.True(t, History{damaged, intact}.CanTrim(0))
	assert.True(knownbug.ExpectFailure(t, "recovery-plan-keeps-bound"), History{intact, damaged}.CanTrim(0))
}
