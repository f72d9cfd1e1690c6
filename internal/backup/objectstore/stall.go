package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// defaultStallTimeouts let a round of change files outlast two requests without a response, within the 30 s that a span may lag.
// The last is for a server that is slow.
var defaultStallTimeouts = []time.Duration{4 * time.Second, 10 * time.Second, time.Minute}

var errStalled = errors.New("the server has neither sent nor accepted a byte")

// progressKey is the key of a context's func() that restarts its stall timeout.
type progressKey struct{}

// runAttempts repeats attempt on a new connection each time that it transfers nothing for the next of stallTimeouts.
// timeout limits each attempt as a whole.
func (store *bucketStore) runAttempts(timeout time.Duration, stallTimeouts []time.Duration, attempt func(context.Context) error) (err error) {
	for _, stallTimeout := range stallTimeouts {
		err = runAttempt(store.ctx, timeout, stallTimeout, attempt)
		if !errors.Is(err, errStalled) {
			break
		}
		store.transport.CloseIdleConnections() // They may lead to the same failed server.
	}
	return err
}

func runAttempt(ctx context.Context, timeout, stallTimeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	err := attempt(context.WithValue(ctx, progressKey{}, func() { timer.Reset(stallTimeout) }))
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w for %v", errStalled, stallTimeout)
	}
	return err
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
