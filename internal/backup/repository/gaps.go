package repository

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// gap stands for unexpired change files that precede a listed one, or were listed, and are in no run of the catalog.
type gap struct {
	fileRange
	// timestamp is about the highest end of their pieces.
	timestamp uint64
}

// gapError is the damage that AddChangeFiles reports.
type gapError struct {
	error
	timestamp uint64
}

func (failure gapError) Unwrap() error { return failure.error }

// MayLimitCoverage reports whether damage may be the reason why a coverage ends at timestamp. A later base ends that for a gap.
func MayLimitCoverage(damage error, timestamp uint64) bool {
	failure, isGap := errors.AsType[gapError](damage)
	return damage != nil && (!isGap || timestamp <= failure.timestamp+uint64(MaxLag))
}

// mapChangeRuns returns the runs of each change stream, by first sequence.
func mapChangeRuns(catalog *backuppb.Catalog) map[Stream][]*backuppb.Run {
	runsByStream := map[Stream][]*backuppb.Run{}
	for _, run := range catalog.Runs {
		if stream := Stream(run.Stream); !stream.IsBase() {
			runsByStream[stream] = append(runsByStream[stream], run)
		}
	}
	for _, runs := range runsByStream {
		slices.SortStableFunc(runs, func(left, right *backuppb.Run) int { return cmp.Compare(left.FirstSequence, right.FirstSequence) })
	}
	return runsByStream
}

// listGaps needs no record of its own: each file has a piece, so the runs of a stream omit exactly the files that were not read.
func (ledger *Ledger) listGaps() (gaps []gap) {
	runsByStream, cutoff := mapChangeRuns(ledger.State.Catalog), ledger.GetFileCutoff()
	for _, known := range ledger.State.Catalog.ChangeStreams {
		stream, expected := Stream(known.Name), uint64(1)
		runs := runsByStream[stream]
		if stream.GetTimestamp() <= cutoff { // Its first files may have expired.
			expected = known.LastSequence
			if len(runs) > 0 {
				expected = runs[0].FirstSequence
			}
		}
		for _, run := range runs {
			if last := len(gaps) - 1; run.FirstSequence > expected {
				gaps = append(gaps, gap{fileRange{stream, expected, run.FirstSequence - 1}, run.StartTimestamp})
			} else if last >= 0 && gaps[last].stream == stream && gaps[last].last+1 == run.FirstSequence {
				gaps[last].timestamp = max(gaps[last].timestamp, run.StartTimestamp)
			}
			expected = max(expected, run.LastSequence+1)
		}
		if expected <= known.LastSequence {
			gaps = append(gaps, gap{fileRange{stream, expected, known.LastSequence}, known.EndTimestamp})
		}
	}
	return gaps
}

// describeNewestGap returns nil without gaps. corruptions is a result of addFileRanges.
func describeNewestGap(gaps []gap, corruptions map[fileRange]error) error {
	if len(gaps) == 0 {
		return nil
	}
	newest := slices.MaxFunc(gaps, func(left, right gap) int { return cmp.Compare(left.timestamp, right.timestamp) })
	missing := newInvalidError(path.Join(newest.stream.getPath(), formatSequence(newest.first)+"-*"), fs.ErrNotExist)
	return gapError{cmp.Or(corruptions[fileRange{newest.stream, newest.first, newest.first}], missing), newest.timestamp}
}

// GetFileCutoff returns a timestamp above which no stream has lost a file to the expiry. If the summary has none, it is
// inferred from the schedule, and from the streams that have lost one.
func (ledger *Ledger) GetFileCutoff() hlc.Timestamp {
	summary := ledger.State.Summary
	cutoff := max(hlc.Timestamp(summary.FileCutoff), ledger.expiredStreamTimestamp)
	if summary.FileCutoff != 0 {
		return cutoff
	}
	keep := time.Duration(summary.Schedule.GetKeepSeconds()) * time.Second
	if keep > 0 && summary.LedgerTimestamp > uint64(keep) {
		cutoff = max(cutoff, hlc.Timestamp(summary.LedgerTimestamp).Add(-keep))
	}
	return cutoff
}

// findExpiredStreamTimestamp returns the highest timestamp of a stream that lacks its first file and precedes every base.
func findExpiredStreamTimestamp(catalog *backuppb.Catalog) (highest hlc.Timestamp) {
	oldestBase := hlc.MaxTimestamp
	for _, run := range catalog.Runs {
		if stream := Stream(run.Stream); stream.IsBase() {
			oldestBase = min(oldestBase, stream.GetTimestamp())
		}
	}
	for stream, runs := range mapChangeRuns(catalog) {
		if runs[0].FirstSequence > 1 && stream.GetTimestamp() < oldestBase {
			highest = max(highest, stream.GetTimestamp())
		}
	}
	return highest
}
