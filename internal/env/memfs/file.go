package memfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

const pageBytes = 4096

// inode holds the contents of one file.
type inode struct {
	// data is what a process reads. It can differ from durable plus unsynced after a failed sync.
	data     []byte
	durable  []byte
	unsynced []dataChange
	// freedPages holds the indexes of the pages that lie within a hole, and take no capacity.
	freedPages map[int64]bool
}

// dataChange writes data at offset, or sets the size to offset. It is immutable.
type dataChange struct {
	offset       int64
	data         []byte
	isTruncation bool
}

func (change dataChange) applyTo(contents []byte) []byte {
	end := int(change.offset) + len(change.data)
	if end > len(contents) {
		contents = append(contents, make([]byte, end-len(contents))...)
	} else if change.isTruncation {
		return contents[:end]
	}
	copy(contents[change.offset:], change.data)
	return contents
}

func (node *inode) changeData(change dataChange) {
	node.data = change.applyTo(node.data)
	maps.DeleteFunc(node.freedPages, func(page int64, _ bool) bool {
		return (page+1)*pageBytes > change.offset && (change.isTruncation || page*pageBytes < change.offset+int64(len(change.data)))
	})
	node.unsynced = append(node.unsynced, change)
}

// persistRandomPart makes a random part of the unsynced changes durable and forgets the rest:
// none, all, a prefix, or any subset of their sectors.
func (node *inode) persistRandomPart(random *rand.Rand) {
	if len(node.unsynced) == 0 {
		return
	}
	sectorBytes := []int64{16, 512, 4096}[random.IntN(3)]
	var sectors []dataChange
	for _, change := range node.unsynced {
		for int64(len(change.data)) > sectorBytes-change.offset%sectorBytes {
			length := sectorBytes - change.offset%sectorBytes
			sectors = append(sectors, dataChange{offset: change.offset, data: change.data[:length]})
			change = dataChange{offset: change.offset + length, data: change.data[length:]}
		}
		sectors = append(sectors, change)
	}
	for _, sector := range selectRandomPart(random, sectors) {
		node.durable = sector.applyTo(node.durable)
	}
	node.unsynced = nil
}

// selectRandomPart returns none, all, a prefix or a subsequence of changes, which it overwrites.
func selectRandomPart[Change any](random *rand.Rand, changes []Change) []Change {
	switch random.IntN(5) {
	case 0, 1:
		return nil
	case 2:
		return changes
	case 3:
		return changes[:random.IntN(len(changes)+1)]
	default:
		lossProbability := random.Float64()
		return slices.DeleteFunc(changes, func(Change) bool { return random.Float64() < lossProbability })
	}
}

type file struct {
	system   *FS
	inode    *inode
	name     string
	epoch    int
	isClosed bool
	// deferredErrors holds, by offset, the errors of TryReadAt. The next read there reports them.
	deferredErrors map[int64]error
}

func (handle *file) beginOperation(operation Operation) error {
	if handle.isClosed || handle.epoch != handle.system.epoch {
		return newPathError(operation, handle.name, fs.ErrClosed)
	}
	return handle.system.beginOperation(operation, handle.name)
}

func (handle *file) ReadAt(buffer []byte, offset int64) (int, error) {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if err := handle.beginOperation(OperationRead); err != nil {
		return 0, err
	}
	if err := handle.deferredErrors[offset]; err != nil {
		delete(handle.deferredErrors, offset)
		return 0, err
	}
	if offset < 0 {
		return 0, newPathError(OperationRead, handle.name, fs.ErrInvalid)
	}
	data := handle.inode.data
	if count := copy(buffer, data[min(offset, int64(len(data))):]); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}

func (handle *file) WriteAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if err := handle.changeData(OperationWrite, dataChange{offset: offset, data: slices.Clone(buffer)}); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (handle *file) Truncate(size int64) error {
	return handle.changeData(OperationTruncate, dataChange{offset: size, isTruncation: true})
}

// PunchHole has the faults and the durability of a write of zeros.
func (handle *file) PunchHole(offset, length int64) error {
	if err := handle.changeData(OperationWrite, dataChange{offset: offset, data: make([]byte, length)}); err != nil {
		return err
	}
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if handle.inode.freedPages == nil {
		handle.inode.freedPages = map[int64]bool{}
	}
	for page := (offset + pageBytes - 1) / pageBytes; page < (offset+length)/pageBytes; page++ {
		handle.inode.freedPages[page] = true
	}
	return nil
}

func (handle *file) changeData(operation Operation, change dataChange) error {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if err := handle.beginOperation(operation); err != nil {
		return err
	}
	if err := handle.system.checkCapacity(handle.inode, change.offset+int64(len(change.data))); err != nil {
		return newPathError(operation, handle.name, err)
	}
	handle.inode.changeData(change)
	return nil
}

// Sync behaves as on Linux: after a failure the unsynced data stays readable, but no later sync writes it.
func (handle *file) Sync() error {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	node := handle.inode
	if err := handle.beginOperation(OperationSync); err != nil {
		if !handle.isClosed && handle.epoch == handle.system.epoch {
			node.persistRandomPart(handle.system.random)
		}
		return err
	}
	for _, change := range node.unsynced {
		node.durable = change.applyTo(node.durable)
	}
	node.durable = dataChange{offset: int64(len(node.data)), isTruncation: true}.applyTo(node.durable)
	node.unsynced = nil
	return nil
}

func (handle *file) GetSize() (int64, error) {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if err := handle.beginOperation(OperationGetSize); err != nil {
		return 0, err
	}
	return int64(len(handle.inode.data)), nil
}

func (handle *file) Close() error {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if handle.isClosed {
		return &fs.PathError{Op: "close", Path: handle.name, Err: fs.ErrClosed}
	}
	handle.isClosed = true
	return nil
}

// StartWriteback does nothing: Crash already keeps any part of the unsynced data.
func (*file) StartWriteback() error { return nil }

// StartReadahead does nothing.
func (*file) StartReadahead(int64, int64) {}

// EvictPages does nothing.
func (*file) EvictPages(int64) {}

// DisableReadahead does nothing.
func (*file) DisableReadahead() {}

// IsResident is true for a fixed half of the ranges for which TryReadAt succeeds.
func (handle *file) IsResident(offset, length int64) bool {
	return (offset+length)%4 == 1 && !handle.system.HasNoResidentPages
}

// TryReadAt fails for a fixed half of the ranges, so that tests cover both results.
func (handle *file) TryReadAt(buffer []byte, offset int64) bool {
	if (offset+int64(len(buffer)))%2 == 0 {
		return false
	}
	_, err := handle.ReadAt(buffer, offset)
	if err != nil {
		handle.system.mutex.Lock()
		defer handle.system.mutex.Unlock()
		handle.deferredErrors = map[int64]error{offset: err}
	}
	return err == nil
}

func (handle *file) ReadOnceAt(buffer []byte, offset int64) (int, error) {
	return handle.ReadAt(buffer, offset)
}
