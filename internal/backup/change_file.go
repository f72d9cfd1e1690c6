package backup

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// changeFile is a file that is being built. It is an lsm.ChangeVisitor.
type changeFile struct {
	*repository.FileBuilder
	rowBytes uint64
}

func (file *changeFile) VisitVersion(entry *table.Entry) {
	record := rowblock.Record{Key: entry.Key, Value: entry.Value, Origin: entry.GetOrigin(), Commit: entry.Timestamp}
	if entry.IsDelete {
		record.Kind = rowblock.Delete
	}
	file.AddRecord(&record)
	file.rowBytes += uint64(len(entry.Key) + len(entry.Value))
}

func (file *changeFile) VisitTombstone(part tombstone.Tombstone) {
	file.AddRecord(rowblock.MakeRangeDelete(part))
}

// addPiece adds the changes of window, or a part with the same start and After once the file has maxBytes or the log gaps differ. It returns that part.
func (file *changeFile) addPiece(reader *shard.ChangeReader, window lsm.ChangeWindow, pageBytes, maxBytes int) (lsm.ChangeWindow, error) {
	isFull := func() bool { return file.GetByteCount() >= maxBytes }
	gaps := reader.State.ListKnownGaps()
	window.Span = gaps.FindFirstPart(window.Span, window.After, window.Through)
	for unread := window; ; {
		read, err := reader.ReadChanges(unread, pageBytes, true, file)
		if err == nil {
			read.Through, err = finishKeys(reader, read, window.Through, pageBytes, file, isFull)
		}
		if err != nil {
			file.DiscardPiece()
			return window, err
		}
		if read.Through < window.Through { // A piece has one end timestamp for all its keys, so a part that fits is read again.
			if !bytes.Equal(unread.Span.Start, window.Span.Start) {
				read = window
				read.Span.End = unread.Span.Start
			}
			file.DiscardPiece()
			return file.addPiece(reader, read, pageBytes, math.MaxInt)
		}
		unread.Span.Start = read.Span.End
		if bytes.Equal(read.Span.End, window.Span.End) || isFull() {
			window.Span.End = read.Span.End
			file.FinishPiece(window.Span, window.After, window.Through, gaps.ListBounds(window.Span, window.After, window.Through)...)
			return window, nil
		}
	}
}

// finishKeys visits the changes that follow the page read, through the given timestamp or until isFull returns true.
// It returns the timestamp through which all keys of the page are complete.
func finishKeys(reader *shard.ChangeReader, read lsm.ChangeWindow, through hlc.Timestamp, pageBytes int, visitor lsm.ChangeVisitor,
	isFull func() bool,
) (hlc.Timestamp, error) {
	unread := lsm.ChangeWindow{Span: read.Span, After: read.Through, Through: through}
	for complete := read.Through; unread.After < through; {
		if isFull() {
			return complete, nil
		}
		page, err := reader.ReadChanges(unread, pageBytes, true, visitor)
		if err != nil {
			return 0, err
		} else if page.Span.Equal(unread.Span) {
			unread.After, complete = page.Through, page.Through
		} else if reached, err := finishKeys(reader, page, through, pageBytes, visitor, isFull); err != nil || reached < through {
			return complete, err
		} else {
			unread.Span.Start = page.Span.End
		}
	}
	return through, nil
}

// writeWindows writes windows, none of which begins below timestamp, to the files after last.
// It omits those that a replica refuses.
func (writer *changeWriter) writeWindows(task *task, last *repository.FileName, timestamp hlc.Timestamp, windows []shardWindow) error {
	if len(windows) == 0 {
		return nil
	}
	// A file ages from its timestamp, so that follows the node's timestamps where a step backwards has left the clock below them.
	lowest := slices.MinFunc(windows, func(left, right shardWindow) int { return cmp.Compare(left.After, right.After) }).After
	timestamp = max(timestamp, min(lowest, writer.Clock.GetTimestamp().Add(-writer.getLiveMargin()-2*writer.Clock.GetMaxOffset())))
	// A directory that was unmounted or replaced would accept the files.
	opened, err := task.openRepository(writer.target.Status.Repository.Url, writer.target.RepositoryId)
	if err == nil {
		err = writer.checkNoCopy(task, opened)
	}
	upload := &changeUpload{writer: writer, task: task, unread: windows, file: changeFile{FileBuilder: fileBuilders.Get().(*repository.FileBuilder)}}
	for err == nil && len(upload.unread) > 0 {
		err = upload.writeFile(opened, last, timestamp)
	}
	fileBuilders.Put(upload.file.FileBuilder)
	writer.stats.BackedUpBytes += upload.file.rowBytes
	return err
}

// changeUpload is one call of writeWindows.
type changeUpload struct {
	writer          *changeWriter
	task            *task
	file            changeFile
	written, unread []shardWindow
	// isContinued is set if unread has later timestamps of the last written window, which then ends its file.
	isContinued bool
	// reader is nil, or reads readMachine. The consecutive windows of one replica in one file share it.
	reader      *shard.ChangeReader
	readMachine *shard.Machine
}

func (upload *changeUpload) writeFile(opened *repository.Repository, last *repository.FileName, timestamp hlc.Timestamp) error {
	if upload.isContinued { // An empty piece at its end would interrupt the run of its span.
		upload.written, upload.isContinued = upload.written[:len(upload.written)-1], false
	}
	writer, file, firstIndex := upload.writer, &upload.file, len(upload.written)
	file.Reset()
	defer upload.closeReader() // The service may close during a read.
	for len(upload.unread) > 0 && !upload.isContinued && file.GetByteCount() < filePageCount*writer.Tuning.PageBytes/2 {
		window := upload.unread[0]
		upload.unread = upload.unread[1:]
		// A watermark below those of the node's files would count as a restored disk.
		if !window.replica.IsClosed() && window.After >= getHistoryStart(window.replica.GetState()) {
			defer writer.trackUpload(window.Span.Intersect(window.replica.GetState().Descriptor.GetKeySpan()), window.After)()
			upload.addWindow(window)
		}
	}
	upload.closeReader()
	if !writer.isCurrent() {
		return errors.New("the schedule has ended")
	} else if len(upload.written) == firstIndex {
		return nil
	}
	if last == &writer.lastLiveFile { // With an empty piece in each other file of the round, a span stays one run of the catalog.
		for _, window := range upload.written[:firstIndex] {
			file.FinishPiece(window.Span, window.Through, window.Through)
		}
		for _, window := range upload.unread {
			file.FinishPiece(window.Span, window.After, window.After)
		}
	}
	name := repository.FileName{Stream: last.Stream, Sequence: last.Sequence + 1, Timestamp: timestamp}
	if name.Stream == "" || timestamp < last.Timestamp {
		name.Stream, name.Sequence = repository.MakeChangeStream(timestamp, uint64(writer.ClusterID), writer.Random.Uint64()), 1
	}
	*last = repository.FileName{} // A failed upload may still create its file.
	kind := catchUpChangeWrite
	if last == &writer.lastLiveFile {
		kind = liveChangeWrite
	}
	finishWrite := writer.trackWrite(kind)
	err := upload.task.runBlocking(func() error { return opened.WriteDataFile(name, file.FileBuilder) })
	finishWrite(err)
	if err != nil {
		return addURL(writer.target.Status.Repository.Url, err)
	}
	*last = name
	writer.announceProgress(upload.written[firstIndex:])
	return nil
}

func (upload *changeUpload) closeReader() {
	if upload.reader != nil {
		upload.reader.Close()
	}
	upload.reader, upload.readMachine = nil, nil
}

// addWindow returns the keys and timestamps that do not fit in the file to unread.
func (upload *changeUpload) addWindow(window shardWindow) {
	machine, pageBytes, added := window.replica.GetMachine(), upload.writer.Tuning.PageBytes, window
	if machine != upload.readMachine {
		upload.closeReader()
		upload.reader, upload.readMachine = machine.OpenChangeReader(), machine
	}
	var err error
	_ = upload.task.runBlocking(func() error {
		added.ChangeWindow, err = upload.file.addPiece(upload.reader, window.ChangeWindow, pageBytes, 2*filePageCount*pageBytes)
		return nil
	})
	if err != nil {
		if _, isRefusal := errors.AsType[*pb.Error](err); !isRefusal {
			upload.writer.Store.Inspector.OnReadError(machine, err)
		}
		return
	}
	upload.written, upload.isContinued = append(upload.written, added), added.Through < window.Through
	if laterKeys := window; !bytes.Equal(added.Span.End, window.Span.End) {
		laterKeys.Span.Start = added.Span.End
		upload.unread = slices.Insert(upload.unread, 0, laterKeys)
	}
	if laterChanges := added; upload.isContinued {
		laterChanges.After, laterChanges.Through = added.Through, window.Through
		upload.unread = slices.Insert(upload.unread, 0, laterChanges)
	}
}
