package objectstore

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scaleStallTimeouts divides the default timeouts by 40.
func (store *bucketStore) scaleStallTimeouts() {
	store.stallTimeouts = nil
	for _, timeout := range defaultStallTimeouts {
		store.stallTimeouts = append(store.stallTimeouts, timeout/40)
	}
}

func TestUploadIsRepeatedUntilTheServerAnswersAgain(t *testing.T) {
	for name, upload := range map[string]func(Store, string, []byte) error{"replace": Store.ReplaceFile, "create": Store.CreateFile} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if requestCount.Add(1) <= 3 {
					<-request.Context().Done()
				}
			})
			store.scaleStallTimeouts()
			require.NoError(t, upload(store, "changes/1", []byte("rows")))
		})
	}
	for _, timeout := range defaultStallTimeouts {
		require.LessOrEqual(t, timeout, 8*time.Second, "a round of change files")
	}
}

// The server answers only the first request, once it has received the third.
func TestSlowResponseCountsAfterTheNextAttemptsHaveStarted(t *testing.T) {
	var requestCount atomic.Int64
	thirdRequest := make(chan struct{})
	store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		var release chan struct{}
		switch requestCount.Add(1) {
		case 1:
			release = thirdRequest
		case 3:
			close(thirdRequest)
		}
		select {
		case <-release:
		case <-request.Context().Done():
		}
	})
	store.scaleStallTimeouts()
	require.NoError(t, store.ReplaceFile("changes/1", []byte("rows")))
}

func TestCallFailsAfterItsLastStalledAttempt(t *testing.T) {
	store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	store.stallTimeouts = []time.Duration{10 * time.Millisecond, 10 * time.Millisecond}
	_, err := store.ReadFile("head", 0, Unlimited)
	require.ErrorIs(t, err, errStalled)
}
