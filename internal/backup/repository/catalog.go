package repository

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
)

// AddChangeFiles adds the writer's new change files to the catalog, which the next checkpoint stores. It omits the known
// streams that end below activeSince. A missing or corrupt file leaves a gap in the coverage, and is reported as damage.
func (ledger *Ledger) AddChangeFiles(activeSince hlc.Timestamp) (damage, err error) {
	catalog, known := ledger.State.Catalog, map[Stream]*backuppb.ChangeStream{}
	for _, stream := range catalog.ChangeStreams {
		known[Stream(stream.Name)] = stream
	}
	streams, err := ledger.listStreams(changeDirectory)
	streams = slices.DeleteFunc(streams, func(stream Stream) bool {
		return stream.GetWriterID() != ledger.State.Summary.WriterClusterId ||
			known[stream] != nil && known[stream].EndTimestamp < uint64(activeSince)
	})
	namesByStream := make([][]FileName, len(streams))
	err = cmp.Or(err, ledger.store.RunConcurrently(len(streams), func(index int) (err error) {
		namesByStream[index], err = ledger.listFiles(streams[index], known[streams[index]].GetLastSequence()+1, objectstore.Unlimited)
		return err
	}))
	names := slices.Concat(namesByStream...)
	pieces, damages := make([][]*backuppb.Piece, len(names)), make([]error, len(names))
	err = cmp.Or(err, ledger.store.RunConcurrently(len(names), func(index int) error {
		file, err := ledger.OpenDataFile(names[index], false)
		if errors.Is(err, ErrInvalid) {
			damages[index] = err
			return nil
		}
		pieces[index] = file.Pieces
		return err
	}))
	if err != nil || len(names) == 0 {
		return nil, err
	}
	extender := newRunExtender(catalog)
	ledger.addedFileCount += uint64(len(names))
	for index, name := range names {
		previous := known[name.Stream]
		if previous != nil && name.Sequence > previous.LastSequence+1 {
			damage = newInvalidError(path.Join(name.Stream.getPath(), formatSequence(previous.LastSequence+1)+"-*"), fs.ErrNotExist)
		}
		next := &backuppb.ChangeStream{Name: string(name.Stream), LastSequence: name.Sequence, EndTimestamp: previous.GetEndTimestamp()}
		for _, piece := range pieces[index] {
			extender.addPiece(name, piece)
			next.EndTimestamp = max(next.EndTimestamp, piece.EndTimestamp)
		}
		known[name.Stream] = next
	}
	catalog.ChangeStreams = slices.SortedFunc(maps.Values(known), func(left, right *backuppb.ChangeStream) int {
		return cmp.Compare(left.Name, right.Name)
	})
	return cmp.Or(damage, cmp.Or(damages...)), nil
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
	if isFound && catalog.Runs[index].EndTimestamp == piece.StartTimestamp && catalog.Runs[index].LastSequence+1 >= name.Sequence {
		extended := proto.CloneOf(catalog.Runs[index])
		extended.LastSequence, extended.EndTimestamp, catalog.Runs[index] = name.Sequence, piece.EndTimestamp, extended
		return
	}
	extender.lastIndexes[key] = len(catalog.Runs)
	catalog.Runs = append(catalog.Runs, &backuppb.Run{
		Stream: key.stream, FirstSequence: name.Sequence, LastSequence: name.Sequence,
		Span: piece.Span, StartTimestamp: piece.StartTimestamp, EndTimestamp: piece.EndTimestamp,
	})
}

func (ledger *Ledger) applyExpiries(expiries []*backuppb.StreamExpiry) {
	if len(expiries) == 0 {
		return
	}
	catalog, expiriesByStream := ledger.State.Catalog, map[string]*backuppb.StreamExpiry{}
	for _, expiry := range expiries {
		expiriesByStream[expiry.Stream] = expiry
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
}

// GetHighestTimestamp returns a timestamp at or above all in the ledger and the published files.
func (ledger *Ledger) GetHighestTimestamp() hlc.Timestamp {
	highest := max(ledger.State.Summary.HighestTimestamp, ledger.State.Summary.LedgerTimestamp)
	for _, run := range ledger.State.Catalog.Runs {
		highest = max(highest, run.EndTimestamp)
	}
	return hlc.Timestamp(highest)
}
