package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Now stands for the start of the import in Options.
const Now = hlc.MaxTimestamp

const (
	// maxStreamCount is the number of files, or parts of them, that are read at once.
	maxStreamCount = 8
	// minSectionBytes keeps a file whole if two concurrent batches hold most of it.
	minSectionBytes = 8 << 20
)

// Importer runs one command against a cluster.
type Importer struct {
	Cluster *client.Client
	// Routes is a recent response with a checked clock.
	Routes *pb.GetRoutesResponse
	// BytesPerSecond limits the keys and values that are sent. Zero means no limit.
	BytesPerSecond int64
	// CallTimeout limits each call that plans an undo job, and FailureTimeout the wait for one that keeps failing.
	CallTimeout, FailureTimeout time.Duration
	// OnProgress is called after each batch, by one goroutine at a time.
	OnProgress func(Progress)
	// Changes has the holds, stopped policies and marks of the command's undo, below cluster version 7.
	Changes UndoChanges
	// ResolvedExportedAt is set once Options.ExportedAt has been replaced by the start of the import. A rerun needs it.
	ResolvedExportedAt client.Timestamp
	// PrintNotice prints a line for the operator. It must be safe for concurrent use.
	PrintNotice func(format string, arguments ...any)
	// HoldHistory serves only cluster version 6. It keeps span readable from timestamp on, or from the earliest possible one if that is zero, and returns that.
	// It fails with ErrHoldDenied if the user may not have that hold. With isInterrupted, release leaves the hold for a rerun.
	HoldHistory func(ctx context.Context, span keyspan.Span, timestamp client.Timestamp,
	) (held client.Timestamp, release func(isInterrupted bool), _ error)
}

// Options are the flags of import. A zero value means that the flag is not given.
type Options struct {
	JobName                   string
	ExportedAt, DefaultOrigin client.Timestamp
	// Each of UndoTargets is marked undone before the first row that it covers is loaded.
	UndoTargets                                []*UndoTarget
	AllowsLostDeletes, OmitsCoveredRows, IsHex bool
	// SkipCount is the number of leading rows to ignore. It needs a single file.
	SkipCount uint64
}

// File is one input. Its name appears in messages. A Source that is an *os.File is at its start.
type File struct {
	Name   string
	Source io.Reader
}

// fileLoad is a file whose first line has been read.
type fileLoad struct {
	name   string
	source io.Reader
	// reader is nil while a regular file waits for its turn, and once a stream has it. It can have buffers of many MiB.
	reader  *rowfile.Reader
	header  *rowfile.Header
	isHex   bool
	options client.LoadOptions
	// span is the exported span, or all keys.
	span keyspan.Span
}

// ImportFiles loads files concurrently. It changes nothing unless the first line of each is valid.
// The result is meaningful with an error too.
func (importer *Importer) ImportFiles(ctx context.Context, files []File, options Options) (Progress, error) {
	timeline, err := importer.resolveTimes(ctx, options)
	if err != nil {
		return Progress{}, err
	}
	loads, err := timeline.openFiles(ctx, files, options)
	if err != nil {
		return Progress{}, err
	}
	spans, asOf := make([]keyspan.Span, len(loads)), hlc.MaxTimestamp
	for index, load := range loads {
		spans[index], asOf = load.span, min(asOf, load.options.AsOf)
	}
	undo, err := importer.planFileUndo(ctx, options.UndoTargets, loads)
	if err != nil {
		return Progress{}, err
	}
	if err := undo.marker.holdHistory(ctx, timeline.job != nil); err != nil {
		return Progress{}, undo.marker.finish(ctx, err)
	}
	if timeline.job == nil {
		defer importer.StartTemporaryJobs(ctx, spans, asOf)()
	}
	progress, err := importer.loadFiles(ctx, undo.loadRows, loads, timeline.job, options.SkipCount)
	if err == nil {
		undo.printNotices(ctx, progress)
	}
	return progress, undo.marker.finish(ctx, err)
}

func (timeline *timeline) openFiles(ctx context.Context, files []File, options Options) (loads []*fileLoad, _ error) {
	for index, file := range files {
		load, err := timeline.openFile(ctx, file, options)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
		if _, _, isRegular := load.getRegularFile(); isRegular && index >= maxStreamCount {
			load.reader = nil
		}
		loads = append(loads, load)
	}
	return loads, nil
}

func (importer *Importer) loadFiles(ctx context.Context, loadRows loadFunc, loads []*fileLoad, job *pb.LoadJob, skipCount uint64,
) (Progress, error) {
	readers, streamCount := make([][]*rowfile.Reader, len(loads)), 0
	for index, load := range loads {
		readers[index] = []*rowfile.Reader{load.reader}
		if len(importer.Routes.Routes) > 1 && skipCount == 0 {
			readers[index] = load.splitFile(ctx, maxStreamCount/len(loads), job.GetSpan().GetKeySpan())
		}
		load.reader, streamCount = nil, streamCount+len(readers[index])
	}
	shared := newLoader(loadRows, min(streamCount, maxStreamCount), importer.BytesPerSecond, importer.OnProgress)
	shared.progress.DoneCount = skipCount
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxStreamCount)
	for fileIndex, load := range loads {
		for sectionIndex, reader := range readers[fileIndex] {
			readers[fileIndex][sectionIndex] = nil
			group.Go(func() (err error) {
				if reader == nil {
					reader, err = load.reopenReader()
				}
				if err == nil {
					err = shared.loadStream(ctx, importer.readRows(load.name, reader, job, skipCount), load.options, sectionIndex == 0)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", load.name, load.addRemedy(err))
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return shared.progress, err
}

func (load *fileLoad) getRegularFile() (_ *os.File, byteCount int64, isRegular bool) {
	file, isFile := load.source.(*os.File)
	if !isFile {
		return nil, 0, false
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, false
	}
	return file, info.Size(), info.Mode().IsRegular()
}

// reopenReader reads a regular file from its start again.
func (load *fileLoad) reopenReader() (*rowfile.Reader, error) {
	reader, err := rowfile.NewReader(io.NewSectionReader(load.source.(*os.File), 0, math.MaxInt64), load.isHex)
	if err != nil {
		return nil, convertReadError(err)
	}
	return reader, nil
}

// splitFile returns up to maxCount readers of a large, sorted, regular file, whose batches would otherwise reach one shard at a time.
// Any other file has one.
func (load *fileLoad) splitFile(ctx context.Context, maxCount int, validKeys keyspan.Span) []*rowfile.Reader {
	whole := []*rowfile.Reader{load.reader}
	file, byteCount, isRegular := load.getRegularFile()
	sectionCount := min(maxCount, int(byteCount/minSectionBytes))
	if !isRegular || sectionCount < 2 {
		return whole
	}
	sections := load.reader.SplitSortedFile(ctx, io.NewSectionReader(file, 0, byteCount), sectionCount, validKeys)
	if sections == nil {
		return whole
	}
	return sections
}

// readRows yields the rows of reader after the first skipCount. An error is yielded last. job may be nil.
func (importer *Importer) readRows(name string, reader *rowfile.Reader, job *pb.LoadJob, skipCount uint64) iter.Seq2[client.Row, error] {
	jobSpan := job.GetSpan().GetKeySpan()
	return func(yield func(client.Row, error) bool) {
		row, hasRow, err := reader.ReadRow()
		for ; hasRow && jobSpan.ContainsKey(row.Key); row, hasRow, err = reader.ReadRow() {
			if reader.RowCount > skipCount && !yield(row, nil) {
				return
			}
		}
		switch {
		case hasRow:
			err = reader.AddLineNumber(fmt.Errorf("the key %.80q is outside the span %s of job %q", row.Key, jobSpan, job.Name))
		case err == nil && reader.RowCount < skipCount:
			err = fmt.Errorf("--skip-rows is %d, but the file's row count is %d", skipCount, reader.RowCount)
		case err == nil && reader.HasAddedRows():
			importer.PrintNotice("%s has %d rows, but was exported with %d.", name, reader.RowCount, reader.Footer.RowCount)
		}
		if err != nil {
			yield(client.Row{}, convertReadError(err))
		}
	}
}

// convertReadError makes err an input error, unless an interrupt has caused it.
func convertReadError(err error) error {
	if errors.Is(err, context.Canceled) {
		return err
	}
	return newInputError("%v", err)
}

// addRemedy names the flags that resolve a load's refusal for missing history or an unknown order.
func (load *fileLoad) addRemedy(err error) error {
	lacksDeletes, isUnordered := errors.Is(err, client.ErrBelowGCThreshold), errors.Is(err, client.ErrPreconditionFailed)
	switch header := load.header; {
	case !lacksDeletes && !isUnordered:
		return err
	case load.options.FillsAbsentKeys && header != nil:
		return newInputError("%v; the export does not name this cluster, so pass --exported-at with the time through which it reflects "+
			"this cluster's deletions: for a restored cluster its \"Rows as of\", and for a copy the time of its source; "+
			"the export's own time, %d, is right only if its cluster has received every deletion until then, and the clocks agreed",
			err, header.ReadTimestamp)
	case load.options.FillsAbsentKeys:
		return newInputError("%v; the file does not say whether it is older than that deletion; "+
			"pass --exported-at with the time at which it was made, or --exported-at now if its rows are current", err)
	case lacksDeletes:
		return newInputError("%v; pass --allow-lost-deletes to load the rows that such deletes may have removed", err)
	}
	return newInputError("%v; pass a later --exported-at if the file reflects the purges of those receipts", err)
}
