package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestBucket(t *testing.T, handler http.HandlerFunc) *bucketStore {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := Open(t.Context(), "s3://bucket/prefix?endpoint="+server.URL)
	require.NoError(t, err)
	return store.(*bucketStore)
}

// The server never completes its first response. It counts a client that waits longer than a span may lag.
func TestStalledRequestIsRepeated(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>prefix/changes/1</Key></Contents></ListBucketResult>"
	readFile := func(store Store) error {
		data, err := store.ReadFile("head", 0, Unlimited)
		if err == nil && string(data) != listing {
			err = fmt.Errorf("read %q", data)
		}
		return err
	}
	listDirectory := func(store Store) error {
		names, err := store.ListDirectory("changes", "", Unlimited)
		if err == nil && len(names) != 1 {
			err = fmt.Errorf("listed %q", names)
		}
		return err
	}
	for name, test := range map[string]struct {
		call         func(Store) error
		stallsInBody bool
	}{
		"replace": {call: func(store Store) error { return store.ReplaceFile("changes/1", []byte("rows")) }},
		"create":  {call: func(store Store) error { return store.CreateFile("segments/1", []byte("rows")) }},
		"remove":  {call: func(store Store) error { return store.RemoveFile("changes/1") }},
		"read":    {call: readFile}, "read's body": {readFile, true},
		"list": {call: listDirectory}, "list's body": {listDirectory, true},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount, lateCount atomic.Int64
			store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				switch {
				case requestCount.Add(1) == 1:
					if test.stallsInBody {
						_, _ = io.WriteString(writer, listing[:20])
						writer.(http.Flusher).Flush()
					}
					select {
					case <-request.Context().Done():
					case <-time.After(30 * time.Second):
						lateCount.Add(1)
					}
					panic(http.ErrAbortHandler)
				case request.Method == http.MethodDelete:
					writer.WriteHeader(http.StatusNoContent)
				case request.Method == http.MethodGet:
					_, _ = io.WriteString(writer, listing)
				}
			})
			if name != "replace" {
				store.stallTimeouts = []time.Duration{200 * time.Millisecond, 200 * time.Millisecond, time.Minute}
			}
			require.NoError(t, test.call(store))
			require.Zero(t, lateCount.Load())
		})
	}
}

// The server stores the file of the first request, or of another writer, and never responds to that request.
func TestRepeatedCreationRecognizesItsOwnFile(t *testing.T) {
	for name, test := range map[string]struct {
		isOwnFile bool
		expected  error
	}{"own file": {true, nil}, "another writer's file": {false, fs.ErrExist}} {
		t.Run(name, func(t *testing.T) {
			var stored atomic.Pointer[http.Header]
			var hasStalled atomic.Bool
			store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				isCreated := request.Method == http.MethodPut && stored.CompareAndSwap(nil, new(request.Header.Clone()))
				switch {
				case request.Method == http.MethodHead:
					for key, values := range *stored.Load() {
						if strings.HasPrefix(key, "X-Amz-Meta-") {
							writer.Header()[key] = values
						}
					}
					writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				case isCreated && !test.isOwnFile:
				case hasStalled.CompareAndSwap(false, true):
					<-request.Context().Done()
				default:
					writer.WriteHeader(http.StatusPreconditionFailed)
				}
			})
			if !test.isOwnFile {
				require.NoError(t, store.CreateFile("segments/1", []byte("rows")))
			}
			store.stallTimeouts = []time.Duration{time.Second, time.Second, time.Minute}
			require.ErrorIs(t, store.CreateFile("segments/1", []byte("rows")), test.expected)
		})
	}
}

func TestVersioningIsDetectedAfterAWrite(t *testing.T) {
	const enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	for name, test := range map[string]struct {
		versionID, body string
		statusCode      int
		expected        error
	}{
		"no version ID":            {"", enabled, http.StatusOK, nil},
		"the null version":         {"null", enabled, http.StatusOK, nil},
		"enabled":                  {"1", enabled, http.StatusOK, ErrVersioned},
		"the question is refused":  {"1", "", http.StatusForbidden, ErrVersioned},
		"an ID without versioning": {"1", "<VersioningConfiguration/>", http.StatusOK, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
				if writer.Header().Set("x-amz-version-id", test.versionID); request.Method == http.MethodGet {
					writer.WriteHeader(test.statusCode)
					_, _ = io.WriteString(writer, test.body)
				}
			})
			require.NoError(t, store.ReplaceFile("head", []byte("1")))
			require.ErrorIs(t, store.CheckVersioning(), test.expected)
		})
	}
}

func TestCreationContinuesAfterAConflict(t *testing.T) {
	for name, test := range map[string]struct {
		// isFirstSlow keeps the first request unanswered until the server has refused two others.
		isFirstSlow bool
		finalStatus int
		expected    error
	}{
		"with its own slow attempt":  {true, http.StatusOK, nil},
		"with a writer that fails":   {false, http.StatusOK, nil},
		"with a writer that creates": {false, http.StatusPreconditionFailed, fs.ErrExist},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			refused := make(chan struct{})
			store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				switch count := requestCount.Add(1); {
				case test.isFirstSlow && count == 1:
					select {
					case <-refused:
					case <-request.Context().Done():
					}
				case test.isFirstSlow || count == 1:
					writer.WriteHeader(http.StatusConflict)
					_, _ = io.WriteString(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>")
					if count == 3 {
						close(refused)
					}
				default:
					writer.WriteHeader(test.finalStatus)
				}
			})
			if test.isFirstSlow {
				store.stallTimeouts = []time.Duration{0, 200 * time.Millisecond, time.Minute}
			}
			require.ErrorIs(t, store.CreateFile("segments/1", []byte("rows")), test.expected)
		})
	}
}
