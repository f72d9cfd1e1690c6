package shard

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// Voters that all return to old disks need a recovery election, and cannot tell that from a power loss. Its winner logs a Rejoin
// just above the end of its log, and then a timestamp from its clock. A purge or a backup file from between the two is lost.

// LogGaps is sorted by start timestamp, and immutable.
type LogGaps []*shardpb.LogGap

// AddGap returns gaps after the entry with firstTimestamp, which follows the Rejoin of all replicas at rejoinTimestamp.
// preparedPurges is sorted. The first election of a cluster adds nothing.
func (gaps LogGaps) AddGap(rejoinTimestamp, firstTimestamp hlc.Timestamp, preparedPurges []string) LogGaps {
	if firstTimestamp <= rejoinTimestamp+1 || rejoinTimestamp < hlc.MinValidTimestamp.Add(time.Second) {
		return gaps
	}
	return gaps.MergeGaps(LogGaps{{StartTimestamp: uint64(rejoinTimestamp), EndTimestamp: uint64(firstTimestamp), UnresolvedPurges: preparedPurges}})
}

// MergeGaps returns the union of gaps and other.
func (gaps LogGaps) MergeGaps(other LogGaps) LogGaps {
	merged := slices.Concat(gaps, other)
	slices.SortStableFunc(merged, func(left, right *shardpb.LogGap) int {
		return cmp.Or(cmp.Compare(left.StartTimestamp, right.StartTimestamp), cmp.Compare(left.EndTimestamp, right.EndTimestamp))
	})
	return slices.CompactFunc(merged, func(left, right *shardpb.LogGap) bool { return proto.Equal(left, right) })
}

// ResolvePurge returns gaps after the shard has applied its part of the purge with idSuffix.
func (gaps LogGaps) ResolvePurge(idSuffix string) LogGaps {
	for index, gap := range gaps {
		if position, isFound := slices.BinarySearch(gap.UnresolvedPurges, idSuffix); isFound {
			insertion, _ := slices.BinarySearch(gap.ResolvedPurges, idSuffix)
			gaps = slices.Clone(gaps)
			gaps[index] = &shardpb.LogGap{
				StartTimestamp: gap.StartTimestamp, EndTimestamp: gap.EndTimestamp, Span: gap.Span, ForeignPurgeIds: gap.ForeignPurgeIds,
				UnresolvedPurges: slices.Delete(slices.Clone(gap.UnresolvedPurges), position, position+1),
				ResolvedPurges:   slices.Insert(slices.Clone(gap.ResolvedPurges), insertion, idSuffix),
			}
		}
	}
	return gaps
}

// RemoveGapsThrough returns the gaps that end above timestamp.
func (gaps LogGaps) RemoveGapsThrough(timestamp hlc.Timestamp) LogGaps {
	return slices.DeleteFunc(slices.Clone(gaps), func(gap *shardpb.LogGap) bool { return gap.EndTimestamp <= uint64(timestamp) })
}

// MayLackPurge reports whether the shard may have lost its part of the purge with idSuffix and commitTimestamp.
func (gaps LogGaps) MayLackPurge(idSuffix string, commitTimestamp uint64) bool {
	return slices.ContainsFunc(gaps, func(gap *shardpb.LogGap) bool {
		return slices.Contains(gap.UnresolvedPurges, idSuffix) ||
			gap.ContainsTimestamp(commitTimestamp) && !slices.Contains(gap.ResolvedPurges, idSuffix) && !isForeignPurge(gap, idSuffix, commitTimestamp)
	})
}

// ListBounds returns the gaps that overlap span and the time from after to through, without their keys and purges.
func (gaps LogGaps) ListBounds(span keyspan.Span, after, through hlc.Timestamp) (bounds LogGaps) {
	for _, gap := range gaps {
		if overlapsTime(gap, after, through) && gap.Span.GetKeySpan().Overlaps(span) {
			bounds = append(bounds, &shardpb.LogGap{StartTimestamp: gap.StartTimestamp, EndTimestamp: gap.EndTimestamp})
		}
	}
	return bounds
}

func overlapsTime(gap *shardpb.LogGap, after, through hlc.Timestamp) bool {
	return gap.StartTimestamp < uint64(through) && uint64(after) < gap.EndTimestamp
}

// recordLogGap precedes the entry with firstTimestamp, if the last applied timestamp is that of a recovery election.
func (state *State) recordLogGap(firstTimestamp hlc.Timestamp) {
	if state.Descriptor.GetShardID().IsSystem() {
		return
	}
	var preparedPurges []string
	for _, prepared := range state.Prepared {
		if shardpb.HasDeletes(prepared.Part) {
			preparedPurges = append(preparedPurges, shardpb.GetIDSuffix(prepared.Part.Id))
		}
	}
	slices.Sort(preparedPurges)
	gaps := &state.LogGaps
	if !version.LogGaps.IsEnabled(state.ClusterVersion) {
		gaps = &state.UnloggedGaps
	}
	*gaps = gaps.AddGap(state.HighestTimestamp, firstTimestamp, preparedPurges)
}

// ListKnownGaps returns LogGaps and UnloggedGaps.
func (state *State) ListKnownGaps() LogGaps { return state.LogGaps.MergeGaps(state.UnloggedGaps) }

// HasGapsToLog reports whether a leader should log UnloggedGaps, because the shard has their gate.
func (state *State) HasGapsToLog() bool {
	return len(state.UnloggedGaps) > 0 && version.LogGaps.IsEnabled(state.ClusterVersion)
}

// addLoggedGaps applies the gaps of a SetClusterVersion.
func (state *State) addLoggedGaps(gaps LogGaps) {
	if len(gaps) > 0 {
		state.LogGaps, state.UnloggedGaps = state.LogGaps.MergeGaps(gaps), nil
	}
}

// resolveInLogGaps follows the commit of prepared.
func (state *State) resolveInLogGaps(prepared *PreparedWrite) {
	for _, gaps := range []*LogGaps{&state.LogGaps, &state.UnloggedGaps} {
		if slices.ContainsFunc(*gaps, func(gap *shardpb.LogGap) bool { return prepared.Timestamp < gap.EndTimestamp }) {
			*gaps = gaps.ResolvePurge(shardpb.GetIDSuffix(prepared.Part.Id))
		}
	}
}
