package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env/osfs"
)

const (
	fileMode, directoryMode = 0o600, 0o700
	// openTimeout limits the opening of the directory, which precedes each call.
	openTimeout = 15 * time.Second
	// writeTimeout never ends. A write cannot be withdrawn, and its caller must delay the erasure of its rows while they can arrive.
	writeTimeout time.Duration = math.MaxInt64
	// maxCallCount limits the threads that a hung file system can block.
	maxCallCount = 512
)

// errNoMarker does not match fs.ErrNotExist, because it says nothing about the store's files.
var errNoMarker = errors.New("the directory has no file " + MarkerName + ", so its file system may not be mounted")

// directoryStore is a directory on a file system with hard links. A crash can leave a file's temporary copy, whose name continues
// the file's with ".tmp". Each call uses one handle of the directory, in which it has found the marker.
type directoryStore struct {
	ctx  context.Context
	path string
	// calls has an element for each goroutine that uses the file system, even if its caller has stopped waiting.
	calls  chan struct{}
	mounts mountChecker
}

func newDirectoryStore(ctx context.Context, path string) *directoryStore {
	return &directoryStore{ctx: ctx, path: path, calls: make(chan struct{}, maxCallCount), mounts: mountChecker{listMounts: listMountsIfNFS}}
}

// awaitCall runs call in a goroutine, because nothing interrupts a call on a hung mount. It stops waiting after timeout.
func awaitCall[Result any](store *directoryStore, timeout time.Duration, call func() (Result, error)) (zero Result, _ error) {
	if err := context.Cause(store.ctx); err != nil {
		return zero, err
	}
	var result Result
	timer, finished := time.NewTimer(timeout), make(chan error, 1)
	defer timer.Stop()
	for calls := store.calls; ; calls = nil {
		select {
		case calls <- struct{}{}:
			go func() {
				var err error
				result, err = call()
				<-store.calls
				finished <- err
			}()
		case err := <-finished:
			return result, err
		case <-timer.C:
			return zero, fmt.Errorf("the file system has not responded for %v", timeout)
		case <-store.ctx.Done():
			return zero, context.Cause(store.ctx)
		}
	}
}

// runInRoot passes the open directory to call. That must have the marker unless name is the marker's, or empty.
func runInRoot[Result any](store *directoryStore, name string, timeout time.Duration, call func(*os.Root) (Result, error),
) (zero Result, _ error) {
	root, err := awaitCall(store, openTimeout, func() (*os.Root, error) { // The garbage collector closes an abandoned result.
		return store.openRoot(name != MarkerName && name != "")
	})
	if err != nil {
		return zero, err
	}
	return awaitCall(store, timeout, func() (Result, error) {
		result, err := call(root)
		return result, errors.Join(err, root.Close())
	})
}

func (store *directoryStore) openRoot(needsMarker bool) (*os.Root, error) {
	root, err := os.OpenRoot(store.path + "/") // With the slash, a file fails with ENOTDIR.
	if err == nil {
		if err = store.mounts.checkDirectory(root); err == nil && needsMarker {
			_, err = root.Lstat(MarkerName)
		}
		if err != nil {
			_ = root.Close()
		}
	}
	if needsMarker && errors.Is(err, fs.ErrNotExist) {
		return nil, errNoMarker
	}
	return root, err
}

// changeRoot is runInRoot for a call without a result.
func (store *directoryStore) changeRoot(name string, timeout time.Duration, call func(*os.Root) error) error {
	_, err := runInRoot(store, name, timeout, func(root *os.Root) (struct{}, error) { return struct{}{}, call(root) })
	return err
}

func (*directoryStore) RunConcurrently(count int, operation func(index int) error) error {
	return runConcurrently(count, operation)
}

func (*directoryStore) CheckVersioning() error { return nil }

func (store *directoryStore) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	return runInRoot(store, name, transferTimeout, func(root *os.Root) (data []byte, _ error) {
		file, err := root.Open(name)
		if err != nil {
			return nil, err
		}
		info, err := file.Stat()
		if err == nil {
			data = make([]byte, max(0, min(byteCount, info.Size()-offset)))
			_, err = file.ReadAt(data, offset)
		}
		return data, errors.Join(err, file.Close())
	})
}

func (store *directoryStore) CreateFile(name string, data []byte) error {
	if name == MarkerName {
		_, err := awaitCall(store, openTimeout, func() (struct{}, error) { return struct{}{}, osfs.New().MakeDirectory(store.path) })
		if err != nil {
			return err
		}
	}
	return store.changeRoot(name, writeTimeout, func(root *os.Root) error { return writeFile(root, name, data, root.Link) })
}

func (store *directoryStore) ReplaceFile(name string, data []byte) error {
	return store.changeRoot(name, writeTimeout, func(root *os.Root) error { return writeFile(root, name, data, root.Rename) })
}

func writeFile(root *os.Root, name string, data []byte, publish func(temporaryName, name string) error) error {
	if err := makeDirectory(root, path.Dir(name)); err != nil {
		return err
	}
	temporaryName := fmt.Sprintf("%s.tmp%d", name, rand.Uint64())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = publish(temporaryName, name)
	}
	return errors.Join(err, ignoreMissing(root.Remove(temporaryName)), syncDirectory(root, path.Dir(name)))
}

// makeDirectory durably creates directory and its parents within root.
func makeDirectory(root *os.Root, directory string) error {
	if _, err := root.Stat(directory); directory == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDirectory(root, path.Dir(directory)); err != nil {
		return err
	}
	if err := root.Mkdir(directory, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(root, path.Dir(directory))
}

func syncDirectory(root *os.Root, directory string) error {
	handle, err := root.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

func (store *directoryStore) ListDirectory(directory, after string, maxCount int) ([]string, error) {
	names, err := runInRoot(store, directory, listTimeout, func(root *os.Root) ([]string, error) {
		handle, err := root.Open(cmp.Or(directory, "."))
		if err != nil {
			return nil, err
		}
		names, err := handle.Readdirnames(0)
		return names, errors.Join(err, handle.Close())
	})
	slices.Sort(names)
	return selectNames(slices.Compact(names), after, maxCount), ignoreMissing(err)
}

func (store *directoryStore) RemoveFile(name string) error {
	return store.changeRoot(name, transferTimeout, func(root *os.Root) error { return ignoreMissing(root.Remove(name)) })
}

func (store *directoryStore) RemoveDirectory(directory string) error {
	return store.changeRoot(directory, listTimeout, func(root *os.Root) error {
		return errors.Join(root.RemoveAll(directory), ignoreMissing(syncDirectory(root, path.Dir(directory))))
	})
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
