package objectstore

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"
)

// Memory is a Store for simulations. It is not safe for concurrent use.
type Memory struct {
	Files map[string][]byte
	// InjectError, unless it is nil, runs before each operation and after each change. Its error is returned.
	InjectError func(name string) error
	// VersioningError is the result of CheckVersioning.
	VersioningError error
}

func (store *Memory) getError(name string) error {
	if store.InjectError == nil {
		return nil
	}
	return store.InjectError(name)
}

func (store *Memory) applyChange(name string, change func() error) error {
	if err := store.getError(name); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	return store.getError(name)
}

// ReadFile implements Store.
func (store *Memory) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	if err := store.getError(name); err != nil {
		return nil, err
	}
	if data, isFound := store.Files[name]; isFound {
		size := int64(len(data))
		return bytes.Clone(data[min(offset, size):min(offset+byteCount, size)]), nil
	}
	return nil, fs.ErrNotExist
}

// CreateFile implements Store.
func (store *Memory) CreateFile(name string, data []byte) error {
	return store.applyChange(name, func() error {
		if _, isFound := store.Files[name]; isFound {
			return fs.ErrExist
		}
		store.Files[name] = bytes.Clone(data)
		return nil
	})
}

// ReplaceFile implements Store.
func (store *Memory) ReplaceFile(name string, data []byte) error {
	return store.applyChange(name, func() error {
		store.Files[name] = bytes.Clone(data)
		return nil
	})
}

// ListDirectory implements Store.
func (store *Memory) ListDirectory(directory, after string, maxCount int) (names []string, _ error) {
	if err := store.getError(directory); err != nil {
		return nil, err
	}
	for name := range store.Files {
		if suffix, isFound := strings.CutPrefix(name, strings.TrimPrefix(directory+"/", "/")); isFound {
			child, _, _ := strings.Cut(suffix, "/")
			names = append(names, child)
		}
	}
	slices.Sort(names)
	return selectNames(slices.Compact(names), after, maxCount), nil
}

// RemoveFile implements Store.
func (store *Memory) RemoveFile(name string) error {
	return store.applyChange(name, func() error {
		delete(store.Files, name)
		return nil
	})
}

// RemoveDirectory implements Store.
func (store *Memory) RemoveDirectory(directory string) error {
	return store.applyChange(directory, func() error {
		maps.DeleteFunc(store.Files, func(name string, _ []byte) bool { return strings.HasPrefix(name+"/", directory+"/") })
		return nil
	})
}

// CheckVersioning implements Store.
func (store *Memory) CheckVersioning() error { return store.VersioningError }

// RunConcurrently implements Store, without goroutines.
func (*Memory) RunConcurrently(count int, operation func(index int) error) (err error) {
	for index := 0; index < count && err == nil; index++ {
		err = operation(index)
	}
	return err
}
