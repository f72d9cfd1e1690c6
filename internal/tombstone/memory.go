package tombstone

import "unsafe"

// EstimateMemoryBytes returns about the memory of the index, in constant time.
func (index *Index) EstimateMemoryBytes() (memoryBytes int64) {
	// A short tombstone makes one update, and a long one several.
	const recordBytes = int(unsafe.Sizeof(record{}) + 2*unsafe.Sizeof(update{}))
	const leafBytes = int(unsafe.Sizeof(int(0)) + unsafe.Sizeof(node{})/fanout)
	for _, level := range index.getLevels() {
		if level != nil {
			memoryBytes += int64(cap(level.boundBytes) + leafBytes*level.getLeafCount() + recordBytes*len(level.records))
		}
	}
	return memoryBytes
}
