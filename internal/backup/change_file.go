package backup

import (
	"bytes"
	"cmp"
	"errors"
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

// addPiece adds the changes of window, or those of its first keys once the file has maxBytes. It returns the end of those keys.
func (file *changeFile) addPiece(reader *shard.ChangeReader, window lsm.ChangeWindow, pageBytes, maxBytes int) (end []byte, _ error) {
	for unread := window; ; unread.Span.Start = end {
		read, err := reader.ReadChanges(unread, pageBytes, true, file)
		if err == nil {
			err = finishKeys(reader, read, window.Through, pageBytes, file)
		}
		if err != nil {
			file.DiscardPiece()
			return nil, err
		}
		end = read.Span.End
		if bytes.Equal(end, window.Span.End) || file.GetByteCount() >= maxBytes {
			window.Span.End = end
			file.FinishPiece(window.Span, window.After, window.Through)
			return end, nil
		}
	}
}

// finishKeys visits the changes that follow the page read, through the given timestamp.
func finishKeys(reader *shard.ChangeReader, read lsm.ChangeWindow, through hlc.Timestamp, pageBytes int, visitor lsm.ChangeVisitor) error {
	for unread := (lsm.ChangeWindow{Span: read.Span, After: read.Through, Through: through}); unread.After < through; {
		page, err := reader.ReadChanges(unread, pageBytes, true, visitor)
		if err == nil && page.Span.Equal(unread.Span) {
			unread.After = page.Through
		} else if err == nil {
			unread.Span.Start, err = page.Span.End, finishKeys(reader, page, through, pageBytes, visitor)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	// reader is nil, or reads readMachine. The consecutive windows of one replica in one file share it.
	reader      *shard.ChangeReader
	readMachine *shard.Machine
}

func (upload *changeUpload) writeFile(opened *repository.Repository, last *repository.FileName, timestamp hlc.Timestamp) error {
	writer, file, firstIndex := upload.writer, &upload.file, len(upload.written)
	file.Reset()
	defer upload.closeReader() // The service may close during a read.
	for len(upload.unread) > 0 && file.GetByteCount() < filePageCount*writer.Tuning.PageBytes/2 {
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

// addWindow returns the keys that do not fit in the file to unread.
func (upload *changeUpload) addWindow(window shardWindow) {
	machine, pageBytes, remaining := window.replica.GetMachine(), upload.writer.Tuning.PageBytes, window
	if machine != upload.readMachine {
		upload.closeReader()
		upload.reader, upload.readMachine = machine.OpenChangeReader(), machine
	}
	var err error
	_ = upload.task.runBlocking(func() error {
		remaining.Span.Start, err = upload.file.addPiece(upload.reader, window.ChangeWindow, pageBytes, 2*filePageCount*pageBytes)
		return nil
	})
	if err != nil {
		if _, isRefusal := errors.AsType[*pb.Error](err); !isRefusal {
			upload.writer.Store.Inspector.OnReadError(machine, err)
		}
		return
	}
	window.Span.End = remaining.Span.Start
	upload.written = append(upload.written, window)
	if !bytes.Equal(window.Span.End, remaining.Span.End) {
		upload.unread = slices.Insert(upload.unread, 0, remaining)
	}
}
