package repository

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// AddChangeFiles adds the writer's new change files to the catalog, which the next checkpoint stores. It omits the known
// streams that end below activeSince. A missing or corrupt file leaves a gap in the coverage, which each call tries to fill,
// also for an earlier writer. damage describes the newest gap that remains.
func (ledger *Ledger) AddChangeFiles(activeSince hlc.Timestamp) (damage, err error) {
	known := ledger.mapChangeStreams()
	streams, err := ledger.listStreams(changeDirectory)
	var unread []fileRange
	for _, stream := range streams {
		isActive := known[stream] == nil || known[stream].EndTimestamp >= uint64(activeSince)
		if isActive && stream.GetWriterID() == ledger.State.Summary.WriterClusterId {
			unread = append(unread, fileRange{stream, known[stream].GetLastSequence() + 1, objectstore.Unlimited})
		}
	}
	if err == nil {
		_, err = ledger.addFileRanges(unread)
	}
	if err != nil {
		return nil, err
	}
	// A listing can omit a file that is created meanwhile, and have its successor. A later listing has both.
	gaps := ledger.listGaps()
	unread = nil
	for _, next := range gaps {
		unread = append(unread, next.fileRange)
	}
	corruptions, err := ledger.addFileRanges(unread)
	if err != nil || len(gaps) == 0 {
		return nil, err
	}
	return describeNewestGap(ledger.listGaps(), corruptions), nil
}

// fileRange stands for the files of stream from the sequence first through last.
type fileRange struct {
	stream      Stream
	first, last uint64
}

func (ledger *Ledger) mapChangeStreams() map[Stream]*backuppb.ChangeStream {
	known := map[Stream]*backuppb.ChangeStream{}
	for _, stream := range ledger.State.Catalog.ChangeStreams {
		known[Stream(stream.Name)] = stream
	}
	return known
}

// addFileRanges adds the files in ranges. It returns the errors of those that are listed but invalid, by the range of each alone.
func (ledger *Ledger) addFileRanges(ranges []fileRange) (corruptions map[fileRange]error, err error) {
	catalog, summary, known := ledger.State.Catalog, ledger.State.Summary, ledger.mapChangeStreams()
	namesByRange := make([][]FileName, len(ranges))
	err = ledger.store.RunConcurrently(len(ranges), func(index int) error {
		next := ranges[index]
		names, err := ledger.listFiles(next.stream, next.first, int(min(next.last+1-next.first+pageLength/2, objectstore.Unlimited)))
		namesByRange[index] = slices.DeleteFunc(names, func(name FileName) bool { // An expired stream leaves the catalog before the store.
			return name.Sequence > next.last || known[name.Stream] == nil && uint64(name.Timestamp) <= summary.FileCutoff
		})
		return err
	})
	names := slices.Concat(namesByRange...)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	pieces, failures := make([][]*backuppb.Piece, len(names)), make([]error, len(names))
	err = ledger.store.RunConcurrently(len(names), func(index int) error {
		file, err := ledger.OpenDataFile(names[index], false)
		if errors.Is(err, ErrInvalid) {
			failures[index] = err
			return nil
		}
		pieces[index] = file.Pieces
		return err
	})
	if err != nil {
		return nil, err
	}
	extender, corruptions := newRunExtender(catalog), map[fileRange]error{}
	for index, name := range names {
		previous := known[name.Stream]
		next := &backuppb.ChangeStream{
			Name: string(name.Stream), LastSequence: max(previous.GetLastSequence(), name.Sequence),
			EndTimestamp: max(previous.GetEndTimestamp(), uint64(name.Timestamp)),
		}
		for _, piece := range pieces[index] {
			extender.addPiece(name, piece)
			next.EndTimestamp = max(next.EndTimestamp, piece.EndTimestamp)
		}
		known[name.Stream] = next
		if failures[index] != nil {
			corruptions[fileRange{name.Stream, name.Sequence, name.Sequence}] = failures[index]
		} else {
			ledger.addedFileCount++
		}
	}
	catalog.ChangeStreams = slices.SortedFunc(maps.Values(known), func(left, right *backuppb.ChangeStream) int {
		return cmp.Compare(left.Name, right.Name)
	})
	return corruptions, nil
}

type runKey struct{ stream, start, end string }

// runExtender adds pieces of changes to a catalog.
type runExtender struct {
	catalog *backuppb.Catalog
	// lastIndexes has the index of the last run of each stream and span.
	lastIndexes map[runKey]int
}

func newRunExtender(catalog *backuppb.Catalog) runExtender {
	extender := runExtender{catalog, map[runKey]int{}}
	for index, run := range catalog.Runs {
		if !Stream(run.Stream).IsBase() {
			extender.lastIndexes[runKey{run.Stream, string(run.Span.GetStart()), string(run.Span.GetEnd())}] = index
		}
	}
	return extender
}

func (extender runExtender) addPiece(name FileName, piece *backuppb.Piece) {
	catalog, key := extender.catalog, runKey{string(name.Stream), string(piece.Span.GetStart()), string(piece.Span.GetEnd())}
	index, isFound := extender.lastIndexes[key]
	if isFound && catalog.Runs[index].EndTimestamp == piece.StartTimestamp &&
		(catalog.Runs[index].LastSequence == name.Sequence || catalog.Runs[index].LastSequence+1 == name.Sequence) {
		extended := proto.CloneOf(catalog.Runs[index])
		extended.LastSequence, extended.EndTimestamp, catalog.Runs[index] = name.Sequence, piece.EndTimestamp, extended
		for _, gap := range piece.LogGaps {
			if !slices.ContainsFunc(extended.LogGaps, func(known *shardpb.LogGap) bool { return proto.Equal(known, gap) }) {
				extended.LogGaps = append(extended.LogGaps, gap)
			}
		}
		return
	}
	extender.lastIndexes[key] = len(catalog.Runs)
	catalog.Runs = append(catalog.Runs, &backuppb.Run{
		Stream: key.stream, FirstSequence: name.Sequence, LastSequence: name.Sequence,
		Span: piece.Span, StartTimestamp: piece.StartTimestamp, EndTimestamp: piece.EndTimestamp, LogGaps: piece.LogGaps,
	})
}

func (ledger *Ledger) applyExpiries(expiries []*backuppb.StreamExpiry) {
	if len(expiries) == 0 {
		return
	}
	catalog, expiriesByStream := ledger.State.Catalog, map[string]*backuppb.StreamExpiry{}
	for _, expiry := range expiries {
		expiriesByStream[expiry.Stream] = expiry
		ledger.expiredStreamTimestamp = max(ledger.expiredStreamTimestamp, Stream(expiry.Stream).GetTimestamp())
	}
	for index, run := range catalog.Runs {
		if expiry := expiriesByStream[run.Stream]; expiry.GetSequence() >= run.FirstSequence {
			run = proto.CloneOf(run)
			run.FirstSequence, run.StartTimestamp = expiry.Sequence+1, min(max(run.StartTimestamp, expiry.EndTimestamp), run.EndTimestamp)
			catalog.Runs[index] = run
		}
	}
	catalog.Runs = slices.DeleteFunc(catalog.Runs, func(run *backuppb.Run) bool { return run.FirstSequence > run.LastSequence })
	catalog.ChangeStreams = slices.DeleteFunc(catalog.ChangeStreams, func(stream *backuppb.ChangeStream) bool {
		return expiriesByStream[stream.Name].GetSequence() >= stream.LastSequence
	})
	removeExpiredTakeOvers(catalog)
}

// GetHighestTimestamp returns a timestamp at or above all in the ledger and the published files.
func (ledger *Ledger) GetHighestTimestamp() hlc.Timestamp {
	return hlc.Timestamp(max(ledger.State.Summary.HighestTimestamp, ledger.State.Summary.LedgerTimestamp, ledger.getHighestFileTimestamp()))
}

func (ledger *Ledger) getHighestFileTimestamp() (highest uint64) {
	for _, run := range ledger.State.Catalog.Runs {
		highest = max(highest, run.EndTimestamp)
	}
	for _, takeOver := range ledger.State.Catalog.TakeOvers {
		highest = max(highest, takeOver.PreviousEndTimestamp, takeOver.Restored.GetRowsTimestamp())
	}
	return highest
}
