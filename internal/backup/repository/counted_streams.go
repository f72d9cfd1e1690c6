package repository

import (
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
)

// A listing cannot show that the end of a stream is missing. So each segment counts the change files that its writer has found
// since the previous one.

// resetCountedSequences follows a checkpoint or a segment that has the whole catalog.
func (ledger *Ledger) resetCountedSequences() {
	ledger.countedSequences = map[string]uint64{}
	for _, stream := range ledger.State.Catalog.GetChangeStreams() {
		ledger.countedSequences[stream.Name] = stream.LastSequence
	}
}

func (ledger *Ledger) applyCountedStreams(segment *backuppb.Segment) {
	if segment.Catalog != nil {
		ledger.resetCountedSequences()
	}
	for _, stream := range segment.CountedStreams {
		ledger.countedSequences[stream.Name] = stream.LastSequence
	}
	for _, expiry := range segment.Expiries {
		if expiry.Sequence >= ledger.countedSequences[expiry.Stream] {
			delete(ledger.countedSequences, expiry.Stream)
		}
	}
}

// ListUncountedStreams returns the CountedStreams of the next segment.
func (ledger *Ledger) ListUncountedStreams() (streams []*backuppb.ChangeStream) {
	for _, stream := range ledger.State.Catalog.ChangeStreams {
		if stream.LastSequence > ledger.countedSequences[stream.Name] {
			streams = append(streams, &backuppb.ChangeStream{Name: stream.Name, LastSequence: stream.LastSequence})
		}
	}
	return streams
}

// CheckCountedStreams fails if a segment has counted a file beyond the end of its stream. It follows AddChangeFiles(0).
func (ledger *Ledger) CheckCountedStreams() error {
	known := ledger.mapChangeStreams()
	for _, name := range slices.Sorted(maps.Keys(ledger.countedSequences)) {
		stream, sequence := Stream(name), ledger.countedSequences[name]
		mayBeExpired := known[stream] == nil && uint64(stream.GetTimestamp()) <= ledger.State.Summary.FileCutoff
		if known[stream].GetLastSequence() < sequence && !mayBeExpired {
			return newInvalidError(path.Join(stream.getPath(), formatSequence(sequence)+"-*"), fs.ErrNotExist)
		}
	}
	return nil
}
