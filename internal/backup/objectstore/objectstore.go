// Package objectstore reads and writes whole files in a directory or an S3 bucket.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"path"
	"sort"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

// Store holds files whose names are relative paths. Its methods block, and are safe for concurrent use.
// A file appears atomically, and is durable and visible to every reader once its call has returned.
type Store interface {
	// ReadFile returns byteCount bytes from offset on, or fewer if the file ends. It fails with fs.ErrNotExist for a missing file.
	ReadFile(name string, offset, byteCount int64) ([]byte, error)
	// CreateFile fails with fs.ErrExist if the file exists. That may be the file of an earlier attempt of this call.
	CreateFile(name string, data []byte) error
	ReplaceFile(name string, data []byte) error
	// ListDirectory returns, in order, the first maxCount names of files and directories that sort after the name after.
	// directory is empty for the root.
	ListDirectory(directory, after string, maxCount int) ([]string, error)
	// RemoveFile and RemoveDirectory succeed if there is nothing to remove. The directory contains only files.
	RemoveFile(name string) error
	RemoveDirectory(directory string) error
	// RunConcurrently calls operation with each index below count, as concurrently as the store permits. It returns the first error.
	RunConcurrently(count int, operation func(index int) error) error
	// CheckVersioning fails if the last write has shown that the store keeps the content of removed files.
	CheckVersioning() error
}

// MarkerName is the first file of a store. A directory without it is no store, such as the mount point of an absent file system.
const MarkerName = "tidemark-repository"

// ErrVersioned matches the error of CheckVersioning.
var ErrVersioned = errors.New("the bucket has versioning, so expired files and their purged rows would stay readable")

// Unlimited is a byteCount or maxCount that limits nothing.
const Unlimited = math.MaxInt32

const (
	maxConcurrentCount = 16
	// transferTimeout limits the read or write of one file, and listTimeout the listing of a directory.
	transferTimeout, listTimeout = 2 * time.Minute, 10 * time.Minute
)

func runConcurrently(count int, operation func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return operation(index) })
	}
	return group.Wait()
}

// RunAll is Store.RunConcurrently, but continues after an error. It returns that of the lowest index.
func RunAll(store Store, count int, operation func(index int) error) error {
	failures := make([]error, count)
	_ = store.RunConcurrently(count, func(index int) error {
		failures[index] = operation(index)
		return nil
	})
	return cmp.Or(failures...)
}

// selectNames returns the result of ListDirectory for the sorted names of a directory.
func selectNames(names []string, after string, maxCount int) []string {
	names = names[sort.Search(len(names), func(index int) bool { return names[index] > after }):]
	return names[:min(len(names), maxCount)]
}

// IsInvalidLocation reports whether err means that the store's URL names neither an existing bucket nor a usable directory.
func IsInvalidLocation(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.NoSuchBucket || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) ||
		errors.Is(err, errCachingMount)
}

// ParseURL returns the canonical form of a store's URL. Its errors omit the text, which may hold credentials by mistake.
func ParseURL(text string) (*url.URL, error) {
	parsed, err := parseStoredURL(text)
	if err != nil {
		return nil, err
	}
	query := parsed.Query()
	// An unset shell variable must not select another server.
	if endpoint, _ := url.Parse(query.Get("endpoint")); query.Has("endpoint") && endpoint.Hostname() == "" {
		return nil, errors.New("the endpoint of the s3 URL has no host; only a URL without that parameter selects Amazon S3")
	} else if query.Has("region") && query.Get("region") == "" {
		return nil, errors.New("the region of the s3 URL is empty; set it, or omit the parameter")
	}
	return parsed, nil
}

// parseStoredURL is ParseURL, but accepts empty parameters, with which release 0.9.0 may have attached a repository.
func parseStoredURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Opaque != "" || parsed.Fragment != "" {
		parsed = new(url.URL)
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	canonical := &url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: path.Clean("/" + parsed.Path)}
	canonical.RawQuery = strings.NewReplacer("%3A", ":", "%2F", "/").Replace(query.Encode())
	endpoint, endpointError := url.Parse(query.Get("endpoint"))
	maps.DeleteFunc(query, func(name string, values []string) bool {
		return len(values) == 1 && (name == "endpoint" || name == "region")
	})
	switch {
	case strings.ContainsRune(parsed.Path, 0):
		return nil, errors.New("the path of the repository's URL contains a NUL byte")
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.User == nil && parsed.RawQuery == "" && canonical.Path != "/":
	case parsed.Scheme != "s3" || parsed.Host == "" || parsed.Port() != "":
		return nil, errors.New("the repository's URL is neither file:///ABSOLUTE/PATH nor s3://BUCKET/PREFIX")
	case err != nil || parsed.User != nil || len(query) > 0:
		return nil, errors.New("an s3 URL may have only the parameters endpoint and region; credentials come from the environment")
	case endpointError != nil || endpoint.String() != "" && !isEndpoint(endpoint):
		return nil, errors.New("the endpoint of the s3 URL is neither https://HOST[:PORT] nor http://HOST[:PORT]")
	case s3utils.CheckValidBucketName(parsed.Host) != nil:
		return nil, fmt.Errorf("the bucket of the s3 URL is invalid: %w", s3utils.CheckValidBucketName(parsed.Host))
	}
	return canonical, nil
}

func isEndpoint(endpoint *url.URL) bool {
	return (endpoint.Scheme == "http" || endpoint.Scheme == "https") && endpoint.Host != "" && endpoint.User == nil &&
		endpoint.RawQuery == "" && len(endpoint.Path) <= 1
}

// Open returns the store at a URL, without I/O. The end of ctx makes its calls fail, even those that are blocked.
func Open(ctx context.Context, text string) (Store, error) {
	parsed, err := parseStoredURL(text)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		return newDirectoryStore(ctx, parsed.Path), nil
	}
	store, err := openBucket(ctx, parsed)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", parsed, err)
	}
	return store, nil
}
