// Package objectstore reads and writes whole files in a directory or an S3 bucket.
package objectstore

import (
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

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

// Store holds files whose names are relative paths. Its methods block, and are safe for concurrent use.
// A file appears atomically, and is durable and visible to every reader once its call has returned.
type Store interface {
	// ReadFile returns byteCount bytes from offset on, or fewer if the file ends. It fails with fs.ErrNotExist for a missing file.
	ReadFile(name string, offset, byteCount int64) ([]byte, error)
	// CreateFile fails with fs.ErrExist if the file exists, even if a repeated attempt of this call has created it.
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
}

// Unlimited is a byteCount or maxCount that limits nothing.
const Unlimited = math.MaxInt32

const maxConcurrentCount = 16

func runConcurrently(count int, operation func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return operation(index) })
	}
	return group.Wait()
}

// selectNames returns the result of ListDirectory for the sorted names of a directory.
func selectNames(names []string, after string, maxCount int) []string {
	names = names[sort.Search(len(names), func(index int) bool { return names[index] > after }):]
	return names[:min(len(names), maxCount)]
}

// IsInvalidLocation reports whether err means that the store's URL names neither an existing bucket nor a possible directory.
func IsInvalidLocation(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.NoSuchBucket || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

// ParseURL returns the canonical form of a store's URL. Its errors omit the text, which may hold credentials by mistake.
func ParseURL(text string) (*url.URL, error) {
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

// Open returns the store at a URL, without I/O. The end of ctx cancels its network requests.
func Open(ctx context.Context, text string) (Store, error) {
	parsed, err := ParseURL(text)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme == "file" {
		return directoryStore(parsed.Path), nil
	}
	store, err := openBucket(ctx, parsed)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", parsed, err)
	}
	return store, nil
}
