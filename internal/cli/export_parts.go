package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	maxExportPartCount = 256
	exportPartPattern  = "part-???-of-???.jsonl"
)

// exportPart is one file of an export with --parts. It is a complete export of its own span.
type exportPart struct {
	exporter
	file *os.File
	// offset follows the last whole line of a resumed file.
	offset int64
}

// partedExport writes consecutive spans in parallel, at one timestamp and under one hold.
type partedExport struct {
	*exporter
	directory string
	parts     []*exportPart
}

func (export *exporter) writeParts(ctx context.Context, directory string, flags *exportFlags, startTimestamp client.Timestamp,
	routes []*pb.Route,
) error {
	whole := &partedExport{exporter: export, directory: directory}
	defer func() {
		for _, part := range whole.parts {
			_ = part.file.Close() // A complete part was synced.
		}
	}()
	names, err := fs.Glob(os.DirFS(directory), exportPartPattern)
	err = cmp.Or(err, os.MkdirAll(directory, 0o700))
	switch {
	case err != nil:
		err = newInputError("%w", err)
	case len(names) == 0:
		err = export.makeHeader(ctx, client.Timestamp(flags.timestamp), startTimestamp)
	case flags.isResumed:
		err = whole.loadParts(ctx, names, uint64(flags.timestamp))
	default:
		err = newInputError("%s holds an export; pass --resume to continue it, or choose another directory", directory)
	}
	if err != nil {
		return err
	}
	hold, err := export.holdTimestamp(ctx, time.Duration(flags.holdDuration))
	if err != nil {
		return err
	}
	if len(names) == 0 {
		err = whole.createParts(divideAtShards(export.remaining, routes, flags.partCount))
	}
	if err == nil {
		err = whole.runParts(ctx, func(ctx context.Context, part *exportPart) error { return part.completeFile(ctx) })
	}
	for _, part := range whole.parts {
		export.rowCount += part.rowCount
	}
	return export.finishExport(hold, flags, false, err)
}

// divideAtShards returns at most partCount consecutive parts of span, with nearly equal numbers of shards.
func divideAtShards(span keyspan.Span, routes []*pb.Route, partCount int) (parts []keyspan.Span) {
	starts := [][]byte{span.Start}
	for _, route := range routes {
		if span.ContainsKey(route.Shard.Start) && !route.Shard.GetShardID().IsSystem() {
			starts = append(starts, route.Shard.Start)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	bounds, partCount := append(slices.Clone(starts), span.End), min(partCount, len(starts))
	for index := range partCount {
		parts = append(parts, keyspan.Span{Start: bounds[index*len(starts)/partCount], End: bounds[(index+1)*len(starts)/partCount]})
	}
	return parts
}

func (whole *partedExport) openPart(name string, flag int) (*exportPart, error) {
	file, err := os.OpenFile(filepath.Join(whole.directory, name), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	part := &exportPart{exporter: *whole.exporter, file: file}
	part.isPart, part.output = true, bufio.NewWriterSize(file, whole.output.Size())
	whole.parts = append(whole.parts, part)
	return part, lockFile(file)
}

// createParts makes every header durable before any row is written, so that --resume finds all spans.
func (whole *partedExport) createParts(spans []keyspan.Span) error {
	for index, span := range spans {
		part, err := whole.openPart(fmt.Sprintf("part-%03d-of-%03d.jsonl", index+1, len(spans)), os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		part.header, part.remaining = whole.header.CopyWithSpan(span), span
		err = part.writeHeader()
		err = cmp.Or(err, part.file.Sync())
		if err != nil {
			return err
		}
	}
	return cmp.Or(osfs.New().SyncDirectory(whole.directory), osfs.New().SyncDirectory(filepath.Join(whole.directory, "..")))
}

// loadParts reads the files of an interrupted export, and checks that they cover its span.
func (whole *partedExport) loadParts(ctx context.Context, names []string, timestamp uint64) error {
	for _, name := range names {
		if _, err := whole.openPart(name, 0); err != nil {
			return newInputError("resume %s: %w", name, err)
		}
	}
	err := whole.runParts(ctx, func(_ context.Context, part *exportPart) (err error) {
		part.offset, err = part.loadProgress(part.file, timestamp)
		if err == nil && part.header == nil {
			err = errors.New("the file is empty; remove the directory, and start a new export")
		}
		return err
	})
	if err != nil {
		return newInputError("resume %w", err)
	}
	whole.header, whole.isComplete = whole.parts[0].header.CopyWithSpan(whole.remaining), true
	expected := keyspan.Span{End: whole.remaining.Start}
	for index, part := range whole.parts {
		stored, _ := part.header.GetSpan() // loadProgress has checked it.
		expected = keyspan.Span{Start: expected.End, End: stored.End}
		if index == len(whole.parts)-1 {
			expected.End = whole.remaining.End
		}
		if *part.header != *whole.header.CopyWithSpan(expected) {
			return newInputError("resume %s: the parts are not one whole export of %s", part.file.Name(), whole.app.formatSpan(whole.remaining))
		}
		whole.isComplete = whole.isComplete && part.isComplete
	}
	return whole.checkCluster(ctx)
}

// runParts calls run for all parts concurrently. The first error ends the others.
func (whole *partedExport) runParts(ctx context.Context, run func(context.Context, *exportPart) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range whole.parts {
		group.Go(func() error {
			if err := run(ctx, part); err != nil {
				return fmt.Errorf("%s: %w", part.file.Name(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (part *exportPart) completeFile(ctx context.Context) (err error) {
	if part.offset > 0 && !part.isComplete {
		err = truncateAt(part.file, part.offset)
	}
	if err == nil {
		err = part.writeLines(ctx, false)
	}
	return cmp.Or(err, part.file.Sync())
}
