package shard

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// A recovery gives up the end of the directory's log, and so the names of the last purges. Their home shards remember those.
// Both constants are part of the replicated format.
const (
	// MaxNamedRunCount bounds the runs that a shard keeps from before the last recovery, and also those from after it.
	MaxNamedRunCount = 256
	// namedRunLifetime is the default retention of a receipt.
	namedRunLifetime = 30 * 24 * time.Hour
)

// FindNamedRun returns the last named purge whose request ID has sequence, or nil.
func (state *State) FindNamedRun(sequence uint64) *shardpb.NamedRun {
	for _, receipt := range slices.Backward(state.Receipts) {
		if receipt.Name != "" && receipt.Id.GetSequence() == sequence {
			return receipt.ToNamedRun()
		}
	}
	for _, run := range state.NamedRuns.GetRuns() {
		if run.Id.GetSequence() == sequence {
			return run
		}
	}
	return nil
}

// recordNamedRuns adds the named purges among the receipts that command releases.
func (state *State) recordNamedRuns(command *shardpb.ReleaseReceipts) {
	if !version.NamedRuns.IsEnabled(state.ClusterVersion) {
		return
	}
	added := &shardpb.NamedRuns{RecoveryTimestamp: command.GetRecoveryTimestamp()}
	for _, receipt := range state.Receipts {
		if receipt.Name != "" && receipt.GetLogTimestamp() <= command.GetThroughCommitTimestamp() {
			added.Runs = append(added.Runs, receipt.ToNamedRun())
		}
	}
	state.addNamedRuns(added)
}

// addNamedRuns replaces NamedRuns by its union with added, which may be nil.
func (state *State) addNamedRuns(added *shardpb.NamedRuns) {
	if len(added.GetRuns()) == 0 {
		return
	}
	runs := slices.Concat(state.NamedRuns.GetRuns(), added.Runs)
	slices.SortStableFunc(runs, func(left, right *shardpb.NamedRun) int {
		return cmp.Compare(right.CommitTimestamp, left.CommitTimestamp)
	})
	joined := &shardpb.NamedRuns{RecoveryTimestamp: max(state.NamedRuns.GetRecoveryTimestamp(), added.RecoveryTimestamp)}
	hasSequence, countByIsRecent := make(map[uint64]bool, len(runs)), map[bool]int{}
	for _, run := range runs {
		if isRecent := run.CommitTimestamp > joined.RecoveryTimestamp; !hasSequence[run.Id.GetSequence()] {
			hasSequence[run.Id.GetSequence()] = true
			if countByIsRecent[isRecent]++; countByIsRecent[isRecent] <= MaxNamedRunCount {
				joined.Runs = append(joined.Runs, run)
			}
		}
	}
	slices.Reverse(joined.Runs)
	state.NamedRuns = joined
}

// expireNamedRuns removes the runs that are namedRunLifetime older than timestamp.
func (state *State) expireNamedRuns(timestamp hlc.Timestamp) {
	runs := state.NamedRuns.GetRuns()
	expiredCount := sort.Search(len(runs), func(index int) bool {
		return hlc.Timestamp(runs[index].CommitTimestamp).Add(namedRunLifetime) > timestamp
	})
	if expiredCount > 0 {
		state.NamedRuns = &shardpb.NamedRuns{Runs: runs[expiredCount:], RecoveryTimestamp: state.NamedRuns.RecoveryTimestamp}
	}
}
