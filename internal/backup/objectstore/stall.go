package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// defaultStallTimeouts repeat a request without a response once within a round of change files, and then once per round.
var defaultStallTimeouts = append([]time.Duration{4 * time.Second}, slices.Repeat([]time.Duration{8 * time.Second}, 9)...)

var errStalled = errors.New("the server has neither sent nor accepted a byte")

// progressKey is the key of a context's func() that restarts its stall timeout.
type progressKey struct{}

// runAttempts returns the outcome of the first attempt that finishes. It starts another on a new connection each time that none has
// transferred a byte for the next of stallTimeouts. The earlier ones continue, because the server may only be slow.
// timeout limits the whole call.
func runAttempts[Result any](store *bucketStore, timeout time.Duration, stallTimeouts []time.Duration,
	attempt func(context.Context) (Result, error),
) (zero Result, _ error) {
	type outcome struct {
		result Result
		err    error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(store.ctx, timeout)
	defer cancel()
	outcomes, progress := make(chan outcome, len(stallTimeouts)), make(chan struct{}, 1)
	ctx = context.WithValue(ctx, progressKey{}, func() {
		select {
		case progress <- struct{}{}:
		default:
		}
	})
	for _, stallTimeout := range stallTimeouts {
		attempts.Go(func() {
			result, err := attempt(ctx)
			outcomes <- outcome{result, err}
		})
		for timer, isStalled := time.NewTimer(stallTimeout), false; !isStalled; {
			select {
			case first := <-outcomes:
				return first.result, first.err
			case <-progress:
				timer.Reset(stallTimeout)
			case <-timer.C:
				isStalled = true
			}
		}
		store.transport.CloseIdleConnections() // They may lead to the same failed server.
	}
	return zero, fmt.Errorf("%w for %v, in each of %d attempts", errStalled, slices.Min(stallTimeouts), len(stallTimeouts))
}

// progressTransport reports each transferred part of a request or response to the request's context.
type progressTransport struct{ http.RoundTripper }

func (transport progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	onProgress, isWatched := request.Context().Value(progressKey{}).(func())
	if !isWatched {
		return transport.RoundTripper.RoundTrip(request)
	}
	onProgress()
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = progressReader{request.Body, onProgress}
	}
	response, err := transport.RoundTripper.RoundTrip(request)
	if err == nil {
		onProgress()
		response.Body = progressReader{response.Body, onProgress}
	}
	return response, err
}

type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	defer reader.onProgress()
	return reader.ReadCloser.Read(buffer)
}
