package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// interruption tells whether the process has received SIGINT or SIGTERM.
type interruption struct {
	// ctx ends soon after the first signal, which restores their default action.
	ctx context.Context
	// signals keeps the first signal. Nothing receives from it.
	signals chan os.Signal
}

func watchInterruption() (*interruption, context.CancelFunc) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	stop := func() {
		cancel()
		signal.Stop(signals)
	}
	context.AfterFunc(ctx, stop)
	return &interruption{ctx: ctx, signals: signals}, stop
}

// checkSignals returns context.Canceled after a signal, also one that has not ended ctx yet.
// The kernel and the runtime deliver pending signals in ascending order, so SIGWINCH serves as a barrier.
func (interruption *interruption) checkSignals() error {
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGWINCH)
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		<-barrier
	}
	signal.Stop(barrier) // It waits for the handlers that are running on other threads.
	if len(interruption.signals) > 0 {
		return context.Canceled
	}
	return interruption.ctx.Err()
}

// cancelableReader is a reader whose blocked Read returns at an interruption.
type cancelableReader struct {
	*interruption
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
		// Ctrl-C also kills the writer of a pipe, so the input may be truncated.
		if errors.Is(err, io.EOF) {
			if err := reader.checkSignals(); err != nil {
				return 0, err
			}
		}
		return copy(destination, buffer[:byteCount]), err
	case <-reader.ctx.Done():
		return 0, reader.ctx.Err()
	}
}
