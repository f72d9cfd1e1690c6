package memfs

import (
	"errors"
	"io"

	"github.com/wilvane/tidemark/internal/env"
)

// directReader is also its file system's env.DirectReadQueue.
type directReader struct {
	handle *file
	run    func(read, done func())
}

// GetDirectReader returns nil without FS.RunDirectRead.
func (handle *file) GetDirectReader() env.DirectReader {
	if handle.system.RunDirectRead == nil {
		return nil
	}
	return directReader{handle, handle.system.RunDirectRead}
}

// PrepareRead already schedules read, which outlasts the handle, as on Linux.
func (reader directReader) PrepareRead(read *env.DirectRead) env.DirectReadQueue {
	handle, byteCount := reader.handle, 0
	duplicate := &file{system: handle.system, inode: handle.inode, name: handle.name, epoch: handle.epoch}
	reader.run(func() {
		if count, err := duplicate.ReadAt(read.Buffer, read.Offset); err == nil || errors.Is(err, io.EOF) {
			byteCount = count
		}
	}, func() { read.Done(byteCount) })
	return reader
}

// StartReads has nothing left to do.
func (directReader) StartReads([]*env.DirectRead) {}
