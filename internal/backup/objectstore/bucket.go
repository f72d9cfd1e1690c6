package objectstore

import (
	"bytes"
	"cmp"
	"context"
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
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// transferTimeout limits the read or write of one file, and listTimeout the listing of a directory.
	transferTimeout, listTimeout = 2 * time.Minute, 10 * time.Minute
	// maxAttemptCount is low because the callers repeat failed work, and report why.
	maxAttemptCount = 3
)

// bucketStore holds files under a prefix of an S3 bucket.
type bucketStore struct {
	ctx            context.Context
	client         *minio.Core
	bucket, prefix string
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
	client, err := minio.NewCore(cmp.Or(endpoint.Host, "s3.amazonaws.com"), options)
	return &bucketStore{ctx: ctx, client: client, bucket: location.Host, prefix: location.Path[1:]}, err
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
	ctx, cancel := context.WithTimeout(store.ctx, transferTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	err := options.SetRange(offset, offset+byteCount-1)
	if err != nil {
		return nil, err
	}
	body, info, _, err := store.client.GetObject(ctx, store.bucket, path.Join(store.prefix, name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	} else if err != nil {
		return nil, convertError("read", name, err)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
	_, err = io.Copy(buffer, body)
	return buffer.Bytes(), convertError("read", name, errors.Join(err, body.Close()))
}

func (store *bucketStore) CreateFile(name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return store.putObject(name, data, options)
}

func (store *bucketStore) ReplaceFile(name string, data []byte) error {
	return store.putObject(name, data, minio.PutObjectOptions{})
}

func (store *bucketStore) putObject(name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(store.ctx, transferTimeout)
	defer cancel()
	hash, key := sha256.Sum256(data), path.Join(store.prefix, name)
	options.DisableContentSha256 = true // One hash of the whole body replaces those of its chunks.
	_, err := store.client.PutObject(ctx, store.bucket, key, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(hash[:]),
		options)
	return convertError("write", name, err)
}

func (store *bucketStore) ListDirectory(directory, after string, maxCount int) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(store.ctx, listTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(store.prefix, directory)+"/", "/")}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for object := range store.client.ListObjectsIter(ctx, store.bucket, options) {
		if object.Err != nil {
			return nil, convertError("list", directory, object.Err)
		}
		if object.Key != options.Prefix && path.Base(object.Key) > after {
			names = append(names, path.Base(object.Key))
		}
		if len(names) == maxCount {
			break
		}
	}
	slices.Sort(names)
	return slices.Compact(names), ctx.Err()
}

func (store *bucketStore) RemoveFile(name string) error {
	ctx, cancel := context.WithTimeout(store.ctx, transferTimeout)
	defer cancel()
	return convertError("remove", name, store.client.RemoveObject(ctx, store.bucket, path.Join(store.prefix, name),
		minio.RemoveObjectOptions{}))
}

func (store *bucketStore) RemoveDirectory(directory string) error {
	names, err := store.ListDirectory(directory, "", Unlimited)
	return errors.Join(err, runConcurrently(len(names), func(index int) error { return store.RemoveFile(path.Join(directory, names[index])) }))
}

func (*bucketStore) RunConcurrently(count int, operation func(index int) error) error {
	return runConcurrently(count, operation)
}
