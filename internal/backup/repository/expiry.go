package repository

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
)

// ExpiredFiles are the data files with a timestamp at or below a cutoff.
type ExpiredFiles struct {
	// Expiries removes those that were listed from the catalog.
	Expiries []*backuppb.StreamExpiry
	// LowestRemaining is at or below the timestamp of every other file of the examined streams, or MaxTimestamp.
	LowestRemaining hlc.Timestamp
	// emptiedPaths are the directories that have no other file.
	paths, emptiedPaths []string
}

// FindExpiredFiles examines streams, which are a result of ListStreams. After an error, the result has the other streams' files.
func (repository *Repository) FindExpiredFiles(streams []Stream, cutoff hlc.Timestamp) (*ExpiredFiles, error) {
	parts := make([]ExpiredFiles, len(streams))
	err := objectstore.RunAll(repository.store, len(streams), func(index int) error {
		parts[index].LowestRemaining = streams[index].GetTimestamp()
		if parts[index].LowestRemaining > cutoff {
			return nil
		}
		err := repository.examineStream(streams[index], cutoff, &parts[index])
		if err != nil {
			parts[index] = ExpiredFiles{LowestRemaining: streams[index].GetTimestamp()}
		}
		return err
	})
	expired := &ExpiredFiles{LowestRemaining: hlc.MaxTimestamp}
	for _, part := range parts {
		expired.Expiries, expired.paths = append(expired.Expiries, part.Expiries...), append(expired.paths, part.paths...)
		expired.emptiedPaths = append(expired.emptiedPaths, part.emptiedPaths...)
		expired.LowestRemaining = min(expired.LowestRemaining, part.LowestRemaining)
	}
	return expired, err
}

func (repository *Repository) examineStream(stream Stream, cutoff hlc.Timestamp, expired *ExpiredFiles) error {
	var last FileName
	expired.LowestRemaining = hlc.MaxTimestamp
	for after := ""; expired.LowestRemaining == hlc.MaxTimestamp; {
		names, err := repository.store.ListDirectory(stream.getPath(), after, pageLength)
		if err != nil {
			return err
		} else if len(names) == 0 {
			expired.emptiedPaths = []string{stream.getPath()}
			break
		}
		for _, after = range names {
			if name := parseFileName(stream, after); name.Timestamp > cutoff {
				expired.LowestRemaining = min(expired.LowestRemaining, name.Timestamp)
			} else {
				last, expired.paths = name, append(expired.paths, path.Join(stream.getPath(), after))
			}
		}
	}
	expiry := &backuppb.StreamExpiry{Stream: string(stream), Sequence: last.Sequence}
	switch {
	case stream.IsBase():
		expiry.Sequence = objectstore.Unlimited
	case last.Sequence == 0:
		return nil
	default: // If the file is unreadable, the catalog overstates the coverage, and a restore fails at the missing piece.
		file, err := repository.OpenDataFile(last, false)
		if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, objectstore.ErrMissingKey) {
			return err
		}
		for _, piece := range file.Pieces {
			expiry.EndTimestamp = max(expiry.EndTimestamp, piece.EndTimestamp)
		}
	}
	expired.Expiries = []*backuppb.StreamExpiry{expiry}
	return nil
}

// ListExpiries returns the expiries of listed, and those of the catalog's runs and streams that end at or below cutoff. The files of
// those may be absent: they were removed while the ledger accepted no segment, or a listing has omitted them.
func (ledger *Ledger) ListExpiries(listed *ExpiredFiles, cutoff hlc.Timestamp) []*backuppb.StreamExpiry {
	expiries := slices.Clone(listed.Expiries)
	for _, run := range ledger.State.Catalog.Runs {
		if stream := Stream(run.Stream); stream.IsBase() && stream.GetTimestamp() <= cutoff {
			expiries = append(expiries, &backuppb.StreamExpiry{Stream: run.Stream, Sequence: objectstore.Unlimited})
		} else if run.EndTimestamp <= uint64(cutoff) {
			expiries = append(expiries, &backuppb.StreamExpiry{Stream: run.Stream, Sequence: run.LastSequence, EndTimestamp: run.EndTimestamp})
		}
	}
	for _, stream := range ledger.State.Catalog.ChangeStreams {
		if stream.EndTimestamp <= uint64(cutoff) {
			expiries = append(expiries, &backuppb.StreamExpiry{Stream: stream.Name, Sequence: stream.LastSequence, EndTimestamp: stream.EndTimestamp})
		}
	}
	slices.SortStableFunc(expiries, func(left, right *backuppb.StreamExpiry) int {
		return cmp.Or(cmp.Compare(left.Stream, right.Stream), cmp.Compare(right.Sequence, left.Sequence),
			cmp.Compare(right.EndTimestamp, left.EndTimestamp))
	})
	return slices.CompactFunc(expiries, func(left, right *backuppb.StreamExpiry) bool { return left.Stream == right.Stream })
}

// RemoveExpiredFiles removes all that it can. It also fails if the store keeps their content.
func (repository *Repository) RemoveExpiredFiles(expired *ExpiredFiles) error {
	store := repository.store
	err := objectstore.RunAll(store, len(expired.paths), func(index int) error { return store.RemoveFile(expired.paths[index]) })
	return cmp.Or(err, store.CheckVersioning(), store.RunConcurrently(len(expired.emptiedPaths), func(index int) error {
		_ = store.RemoveFile(expired.emptiedPaths[index]) // This fails if the stream has got another file.
		return nil
	}))
}

// RemoveStreams removes streams that no segment has published, or can still publish.
func (repository *Repository) RemoveStreams(streams []Stream) error {
	return objectstore.RunAll(repository.store, len(streams), func(index int) error {
		return repository.store.RemoveDirectory(streams[index].getPath())
	})
}

// SelectUnpublishedBases returns those of streams that hold a base and are not in the catalog.
func (ledger *Ledger) SelectUnpublishedBases(streams []Stream) []Stream {
	isPublished := map[Stream]bool{}
	for _, run := range ledger.State.Catalog.Runs {
		isPublished[Stream(run.Stream)] = true
	}
	return slices.DeleteFunc(slices.Clone(streams), func(stream Stream) bool { return !stream.IsBase() || isPublished[stream] })
}
