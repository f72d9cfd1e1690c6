package objectstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilvane/tidemark/internal/env/osfs"
)

// directoryStore is the path of a directory on a file system with hard links. A crash can leave a file's
// temporary copy, whose name continues the file's with ".tmp".
type directoryStore string

func (store directoryStore) getPath(name string) string { return filepath.Join(string(store), name) }

func (directoryStore) RunConcurrently(count int, operation func(index int) error) error {
	return runConcurrently(count, operation)
}

func (store directoryStore) ReadFile(name string, offset, byteCount int64) (data []byte, _ error) {
	file, err := os.Open(store.getPath(name))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		data = make([]byte, max(0, min(byteCount, info.Size()-offset)))
		_, err = file.ReadAt(data, offset)
	}
	return data, errors.Join(err, file.Close())
}

func (store directoryStore) CreateFile(name string, data []byte) error {
	return store.writeFile(name, data, os.Link)
}

func (store directoryStore) ReplaceFile(name string, data []byte) error {
	return store.writeFile(name, data, os.Rename)
}

func (store directoryStore) writeFile(name string, data []byte, publish func(temporaryPath, path string) error) error {
	directory, base := filepath.Split(store.getPath(name))
	if err := osfs.New().MakeDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, base+".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = publish(file.Name(), store.getPath(name))
	}
	return errors.Join(err, ignoreMissing(os.Remove(file.Name())), osfs.New().SyncDirectory(directory))
}

func (store directoryStore) ListDirectory(directory, after string, maxCount int) ([]string, error) {
	names, err := osfs.New().List(store.getPath(directory))
	return selectNames(names, after, maxCount), ignoreMissing(err)
}

func (store directoryStore) RemoveFile(name string) error {
	return ignoreMissing(os.Remove(store.getPath(name)))
}

func (store directoryStore) RemoveDirectory(directory string) error {
	path := store.getPath(directory)
	return errors.Join(os.RemoveAll(path), ignoreMissing(osfs.New().SyncDirectory(filepath.Dir(path))))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
