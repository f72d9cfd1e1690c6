package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// maxAttemptCount is low because the callers repeat failed work, and report why.
const maxAttemptCount = 3

const minConflictDelay, maxConflictDelay = 50 * time.Millisecond, 2 * time.Second

// callIDMetadata is the key of the user metadata that identifies the CreateFile of an object.
const callIDMetadata = "Tidemark-Call-Id"

// bucketStore holds files under a prefix of an S3 bucket.
type bucketStore struct {
	ctx            context.Context
	client         *minio.Core
	transport      *http.Transport
	bucket, prefix string
	// stallTimeouts has, for each attempt of a call, the time without a transferred byte after which the next one starts.
	stallTimeouts []time.Duration
	// hasVersionID is set if the response to the last write had a version ID.
	hasVersionID atomic.Bool
}

func openBucket(ctx context.Context, location *url.URL) (*bucketStore, error) {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	options := &minio.Options{Region: location.Query().Get("region"), MaxRetries: maxAttemptCount}
	endpoint, err := url.Parse(location.Query().Get("endpoint"))
	if err != nil {
		return nil, err
	}
	if endpoint.Host == "" { // Only AWS gets the credentials of the machine's role.
		providers = append(providers, &credentials.IAM{})
	} else {
		options.Region = cmp.Or(options.Region, "us-east-1")
	}
	options.Creds, options.Secure = credentials.NewChainCredentials(providers), endpoint.Scheme != "http"
	store := &bucketStore{ctx: ctx, bucket: location.Host, prefix: location.Path[1:], stallTimeouts: defaultStallTimeouts}
	store.transport, err = minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	options.Transport = progressTransport{store.transport}
	store.client, err = minio.NewCore(cmp.Or(endpoint.Host, "s3.amazonaws.com"), options)
	return store, err
}

// convertError names the operation, and translates the outcomes that callers handle.
func convertError(operation, name string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = fs.ErrExist
	case minio.ToErrorResponse(err).StatusCode == http.StatusForbidden: // The server's message may name the access key.
		err = fmt.Errorf("the node's credentials were refused with %s: %w", code, fs.ErrPermission)
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}

func (store *bucketStore) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	var options minio.GetObjectOptions
	err := options.SetRange(offset, offset+byteCount-1)
	if err != nil {
		return nil, err
	}
	data, err := runAttempts(store, transferTimeout, store.stallTimeouts, func(ctx context.Context) ([]byte, error) {
		body, info, _, err := store.client.GetObject(ctx, store.bucket, path.Join(store.prefix, name), options)
		if err != nil {
			return nil, err
		}
		buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
		_, err = io.Copy(buffer, body)
		return buffer.Bytes(), errors.Join(err, body.Close())
	})
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	}
	return data, convertError("read", name, err)
}

// CreateFile omits the shortest timeout, after which a slow server would get most files twice. A repetition may find the file of
// the stalled attempt, and recognizes it by its call ID. Equal content would not do, because concurrent writers can have that.
func (store *bucketStore) CreateFile(name string, data []byte) error {
	callID := rand.Text()
	options := minio.PutObjectOptions{UserMetadata: map[string]string{callIDMetadata: callID}}
	options.SetMatchETagExcept("*")
	attemptCount, err := store.putObject(name, data, options, store.stallTimeouts[1:])
	if attemptCount > 1 && errors.Is(err, fs.ErrExist) && store.readCallID(name) == callID {
		return nil
	}
	return err
}

// readCallID returns that of the CreateFile which has stored name, or "" if it cannot be read.
func (store *bucketStore) readCallID(name string) string {
	callID, _ := runAttempts(store, transferTimeout, store.stallTimeouts, func(ctx context.Context) (string, error) {
		info, err := store.client.StatObject(ctx, store.bucket, path.Join(store.prefix, name), minio.StatObjectOptions{})
		return info.UserMetadata[callIDMetadata], err
	})
	return callID
}

func (store *bucketStore) ReplaceFile(name string, data []byte) error {
	_, err := store.putObject(name, data, minio.PutObjectOptions{}, store.stallTimeouts)
	return err
}

func (store *bucketStore) putObject(name string, data []byte, options minio.PutObjectOptions, stallTimeouts []time.Duration,
) (attemptCount int64, _ error) {
	hash, key := sha256.Sum256(data), path.Join(store.prefix, name)
	options.DisableContentSha256 = true // One hash of the whole body replaces those of its chunks.
	var startedCount atomic.Int64
	info, err := runAttempts(store, transferTimeout, stallTimeouts, func(ctx context.Context) (minio.UploadInfo, error) {
		return retryConflicts(ctx, func() (minio.UploadInfo, error) {
			startedCount.Add(1)
			return store.client.PutObject(ctx, store.bucket, key, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(hash[:]), options)
		})
	})
	if err == nil {
		store.hasVersionID.Store(info.VersionID != "" && info.VersionID != "null")
	}
	return startedCount.Load(), convertError("write", name, err)
}

// retryConflicts repeats put while the server refuses it for a concurrent write of the same key, which minio-go does not.
// That write may be an earlier attempt of the same call, whose outcome then ends ctx.
func retryConflicts(ctx context.Context, put func() (minio.UploadInfo, error)) (minio.UploadInfo, error) {
	for delay := minConflictDelay; ; delay = min(2*delay, maxConflictDelay) {
		info, err := put()
		if code := minio.ToErrorResponse(err).Code; code != "ConditionalRequestConflict" && code != "OperationAborted" {
			return info, err
		}
		select {
		case <-ctx.Done():
			return info, err
		case <-time.After(delay):
		}
	}
}

// CheckVersioning asks the server only after a version ID, which some servers return for every bucket. The credentials may not
// permit the question, and the ID then decides.
func (store *bucketStore) CheckVersioning() error {
	if !store.hasVersionID.Load() {
		return nil
	}
	isEnabled, err := runAttempts(store, transferTimeout, store.stallTimeouts, func(ctx context.Context) (bool, error) {
		configuration, err := store.client.GetBucketVersioning(ctx, store.bucket)
		return configuration.Enabled(), err
	})
	if isEnabled || minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		return ErrVersioned
	} else if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return nil
	}
	return convertError("read the versioning of", store.bucket, err)
}

func (store *bucketStore) ListDirectory(directory, after string, maxCount int) ([]string, error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(store.prefix, directory)+"/", "/")}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	names, err := runAttempts(store, listTimeout, store.stallTimeouts, func(ctx context.Context) (names []string, _ error) {
		for object := range store.client.ListObjectsIter(ctx, store.bucket, options) {
			if object.Err != nil {
				return nil, object.Err
			}
			if object.Key != options.Prefix && path.Base(object.Key) > after {
				names = append(names, path.Base(object.Key))
			}
			if len(names) == maxCount {
				break
			}
		}
		return names, ctx.Err()
	})
	if err != nil {
		return nil, convertError("list", directory, err)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (store *bucketStore) RemoveFile(name string) error {
	_, err := runAttempts(store, transferTimeout, store.stallTimeouts, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, store.client.RemoveObject(ctx, store.bucket, path.Join(store.prefix, name), minio.RemoveObjectOptions{})
	})
	return convertError("remove", name, err)
}

func (store *bucketStore) RemoveDirectory(directory string) error {
	names, err := store.ListDirectory(directory, "", Unlimited)
	return errors.Join(err, RunAll(store, len(names), func(index int) error { return store.RemoveFile(path.Join(directory, names[index])) }))
}

func (*bucketStore) RunConcurrently(count int, operation func(index int) error) error {
	return runConcurrently(count, operation)
}
