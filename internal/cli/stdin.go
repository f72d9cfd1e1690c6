package cli

import (
	"context"
	"io"
)

// cancelableReader is a reader whose blocked Read returns once ctx has ended.
type cancelableReader struct {
	ctx    context.Context
	source io.Reader
	// buffer receives the reads of source, which can outlast their call.
	buffer []byte
}

func (reader *cancelableReader) Read(destination []byte) (int, error) {
	if err := reader.ctx.Err(); err != nil {
		return 0, err
	}
	if len(reader.buffer) < len(destination) {
		reader.buffer = make([]byte, len(destination))
	}
	var byteCount int
	buffer, result := reader.buffer[:len(destination)], make(chan error, 1)
	go func() {
		var err error
		byteCount, err = reader.source.Read(buffer)
		result <- err
	}()
	select {
	case err := <-result:
		return copy(destination, buffer[:byteCount]), err
	case <-reader.ctx.Done():
		return 0, reader.ctx.Err()
	}
}
