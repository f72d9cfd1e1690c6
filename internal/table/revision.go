package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A revision replaces a table within its own file. It refers to the data blocks that it keeps, and appends the others, with a new
// index and footer. Once nothing reads the previous revision, the rest of that becomes holes. See journal/table-revisions.md.
const (
	// pageBytes is the unit in which file systems free a hole.
	pageBytes = 4 << 10
	// maxLengthRatio bounds the length of a file over its stored bytes, for the file systems and tools that ignore holes.
	maxLengthRatio = 3
	// HoleCostBytes is the sequential write that costs a disk as much as one hole, which is a discard and two partial pages.
	HoleCostBytes = 64 << 10
	// holeBytes is the encoding of a hole: its offset, its length, and 1 if it is new.
	holeBytes = 17
)

// hole is a maximal extent of the earlier revisions that a revision does not use. It is new unless the previous revision had it.
type hole struct {
	blockHandle
	isNew bool
}

// IsRevision reports whether the file has held an earlier revision.
func (table *Table) IsRevision() bool { return table.previousLength != 0 }

// CanBeRevised is false in format version 1, and once the file is mostly holes.
func (table *Table) CanBeRevised() bool {
	return table.ID != 0 && table.Length < maxLengthRatio*table.StoredBytes
}

// reviser is the state of a Writer that writes a revision.
type reviser struct {
	source *Table
	kept   []blockHandle
	// held has heldCount unchanged records of the source's block heldHandle.
	held       []byte
	heldCount  int
	heldHandle blockHandle
	// stretch has the unchanged blocks since the last change, until they reach HoleCostBytes. isKeeping is set from then on.
	stretch      []unchangedBlock
	stretchBytes int64
	isKeeping    bool
	// unpacedBytes is the length of the kept blocks since the last call of AfterWrite.
	unpacedBytes int64
}

// unchangedBlock is a copy of a data block of the source. encoded is its stored form without the checksum.
type unchangedBlock struct {
	handle           blockHandle
	records, encoded []byte
}

// ReviseTable starts the next revision of source, whose file must end at source.Length. The caller ends it with Finish or
// Abort. If it does not adopt the result, it calls source.TrimFile.
func (store *Store) ReviseTable(source *Table, compression Compression) (*Writer, error) {
	file, err := store.files.fs.Open(store.files.getPath(source.Number))
	if err != nil {
		return nil, store.files.makeOpenError(source.Number, err)
	}
	writer := store.newWriter(source.Number, source.ID, file, compression)
	writer.writtenBytes, writer.reviser = source.Length, &reviser{source: source, isKeeping: true}
	return writer, nil
}

// AddFromSource is Add for a revision. entry is the last entry of cursor, which reads the source in ModeBulk, or replaces that.
// A block whose entries are all added unchanged is not written again, unless changes closely precede and follow it.
func (writer *Writer) AddFromSource(cursor *Cursor, entry *Entry) error {
	reviser := writer.reviser
	if cursor.bulkHandle != reviser.heldHandle || entry != &cursor.entry {
		writer.addHeldEntries()
	}
	if entry != &cursor.entry {
		writer.copyStretch()
		return writer.Add(entry)
	}
	reviser.held, reviser.heldCount, reviser.heldHandle = entry.AppendRecord(reviser.held), reviser.heldCount+1, cursor.bulkHandle
	// A small block joins the remainder of its predecessor.
	remainderBytes := len(writer.records)
	if reviser.heldCount == cursor.leaf.getCount() && (remainderBytes == 0 || len(reviser.stretch) > 0 || remainderBytes+len(reviser.held) > blockBytes) {
		writer.addHeldBlock(cursor.dataReader.getStoredBlock(cursor.bulkHandle))
	}
	return writer.err
}

func (writer *Writer) addHeldEntries() {
	reviser := writer.reviser
	if reviser.heldCount > 0 {
		writer.copyStretch()
	}
	for entry := range listRecords(reviser.held) {
		_ = writer.Add(entry) // writer.err keeps the error.
	}
	reviser.held, reviser.heldCount = reviser.held[:0], 0
}

// addHeldBlock follows the last entry of an unchanged block.
func (writer *Writer) addHeldBlock(stored []byte) {
	reviser := writer.reviser
	if reviser.stretchBytes += reviser.heldHandle.length; reviser.stretchBytes >= HoleCostBytes {
		writer.keepStretch()
	}
	if reviser.isKeeping {
		writer.keepBlock(reviser.held, reviser.heldHandle)
	} else {
		unchanged := unchangedBlock{reviser.heldHandle, slices.Clone(reviser.held), slices.Clone(stored[:len(stored)-checksumBytes])}
		reviser.stretch = append(reviser.stretch, unchanged)
	}
	reviser.held, reviser.heldCount = reviser.held[:0], 0
}

// copyStretch precedes a change. It writes the blocks since the previous one again, so that the two leave one hole.
func (writer *Writer) copyStretch() {
	reviser := writer.reviser
	for _, unchanged := range reviser.stretch {
		writer.addStoredBlock(unchanged.records, func() blockHandle { return writer.storeEncodedBlock(unchanged.encoded) })
	}
	reviser.stretch, reviser.stretchBytes, reviser.isKeeping = nil, 0, false
}

func (writer *Writer) keepStretch() {
	reviser := writer.reviser
	for _, unchanged := range reviser.stretch {
		writer.keepBlock(unchanged.records, unchanged.handle)
	}
	reviser.stretch, reviser.isKeeping = nil, true
}

func (writer *Writer) keepBlock(records []byte, handle blockHandle) {
	reviser := writer.reviser
	writer.addStoredBlock(records, func() blockHandle { return handle })
	// Reading a block is paced as writing half of it.
	reviser.kept, reviser.unpacedBytes = append(reviser.kept, handle), reviser.unpacedBytes+handle.length
	if reviser.unpacedBytes >= 2*writeBufferBytes && writer.AfterWrite != nil {
		writer.AfterWrite(int(reviser.unpacedBytes / 2))
		reviser.unpacedBytes = 0
	}
}

// storeHoles completes the footer of a revision.
func (writer *Writer) storeHoles(end *footer) {
	source, kept := writer.reviser.source, writer.reviser.kept
	previousHoles, err := source.readHoles()
	writer.err = cmp.Or(writer.err, err)
	slices.SortFunc(kept, func(left, right blockHandle) int { return cmp.Compare(left.offset, right.offset) })
	var encoded []byte
	var offset, firstNewOffset int64
	hasNewHole := false
	for _, next := range append(kept, blockHandle{offset: source.Length}) {
		if unused := (blockHandle{offset, next.offset - offset}); unused.length > 0 {
			for len(previousHoles) > 0 && previousHoles[0].offset < offset {
				previousHoles = previousHoles[1:]
			}
			isNew := len(previousHoles) == 0 || previousHoles[0].blockHandle != unused
			if isNew && !hasNewHole {
				hasNewHole, firstNewOffset = true, offset
				if len(previousHoles) > 0 && previousHoles[0].offset == offset {
					firstNewOffset = previousHoles[0].getEnd()
				}
			}
			encoded = hole{unused, isNew}.appendTo(encoded)
			end.unusedBytes += unused.length
			end.freedBytes += max(unused.getEnd()/pageBytes-(offset+pageBytes-1)/pageBytes, 0) * pageBytes
		}
		offset = next.getEnd()
	}
	list := Entry{Key: binary.AppendVarint(nil, firstNewOffset), Value: encoded}
	end.previousLength, end.holes = source.Length, writer.storeBlock(list.AppendRecord(nil))
}

func (unused hole) appendTo(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, uint64(unused.offset))
	destination = binary.LittleEndian.AppendUint64(destination, uint64(unused.length))
	if unused.isNew {
		return append(destination, 1)
	}
	return append(destination, 0)
}

// readHoles returns the holes in the order of the file. The last one ends with the previous revision's footer.
func (table *Table) readHoles() (holes []hole, _ error) {
	if !table.IsRevision() {
		return nil, nil
	}
	list, err := (&blockReader{}).readBlock(table, table.holes, false, readOnce)
	if err != nil {
		return nil, err
	}
	for encoded := list.getValue(0); len(encoded) >= holeBytes; encoded = encoded[holeBytes:] {
		extent := blockHandle{int64(binary.LittleEndian.Uint64(encoded)), int64(binary.LittleEndian.Uint64(encoded[8:]))}
		holes = append(holes, hole{extent, encoded[holeBytes-1] != 0})
	}
	if len(holes) == 0 || holes[len(holes)-1].getEnd() != table.previousLength {
		return nil, makeCorruptionError(table.Number, "its %d holes do not end at offset %d", len(holes), table.previousLength)
	}
	return holes, nil
}

// InspectFile reports whether the file still has data of the previous revision, and of a later one that was not adopted.
func (table *Table) InspectFile() (hasPrevious, hasLater bool, _ error) {
	size, err := table.store.files.getSize(table.Number)
	if err != nil || !table.IsRevision() {
		return false, size > table.Length, err
	}
	list, err := (&blockReader{}).readBlock(table, table.holes, false, readOnce)
	if err != nil {
		return false, false, err
	}
	// After a crash in TrimFile, the trailer remains. In a copy that was made during TrimFile, the first unused block does.
	firstNewOffset, _ := binary.Varint(list.getKey(0))
	var remains, zeros [recordHeaderBytes + footerTrailerBytes]byte
	err = errors.Join(table.readAt(remains[:recordHeaderBytes], firstNewOffset, readOnce),
		table.readAt(remains[recordHeaderBytes:], table.previousLength-footerTrailerBytes, readOnce))
	return remains != zeros, size > table.Length, err
}

// TrimFile durably removes all other revisions from the file, and returns the number of its new holes. Nothing may read or write those.
func (table *Table) TrimFile() (holeCount int, _ error) {
	holes, err := table.readHoles()
	if err != nil {
		return 0, err
	}
	// The path may name another file by now, whose blocks have other offsets.
	if err := table.VerifyPath(); err != nil {
		return 0, err
	}
	file, err := table.store.files.fs.Open(table.store.files.getPath(table.Number))
	if err != nil {
		return 0, table.store.files.makeOpenError(table.Number, err)
	}
	// The first hole and the end of the previous footer go last, so that InspectFile can tell whether the rest is gone.
	err = file.Truncate(table.Length)
	for _, unused := range slices.Backward(holes) {
		if unused.isNew && err == nil {
			holeCount++
			err = file.PunchHole(unused.offset, min(unused.getEnd(), table.previousLength-footerTrailerBytes)-unused.offset)
		}
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil && len(holes) > 0 {
		err = file.PunchHole(table.previousLength-footerTrailerBytes, footerTrailerBytes)
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return holeCount, fmt.Errorf("trim table %d: %w", table.Number, err)
	}
	return holeCount, nil
}
