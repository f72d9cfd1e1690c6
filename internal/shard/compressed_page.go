package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"
)

const (
	// minCompressedPageBytes is about two packets. A smaller page would save none.
	minCompressedPageBytes = 3 << 10
	// cutSpacingBytes is the least distance between two cuts of compressedRows.
	cutSpacingBytes = 128
)

// compressedRows holds a page's rows as the elements of a Snappy block. An element refers only to earlier bytes, by their
// distance, so each later version of the page is a block without compressing again:
//
//	page:   | new rows | the rows that were compressed        | forgotten rows |
//	block:  | literal  | elements up to a cut      | literal  |
//
// The block ends with the page, because a forgotten row may have been deleted since. See journal/compressed-pages.md.
type compressedRows struct {
	// isAttempted is set even if the rows were incompressible. elements is then nil.
	isAttempted bool
	// start is the offset of the first compressed byte in the page's data.
	start    int
	elements []byte
	cuts     []elementCut
}

// elementCut says that the first elementBytes of the elements decode to rowBytes.
type elementCut struct{ rowBytes, elementBytes int32 }

func (compressed *compressedRows) getMemoryBytes() int {
	return cap(compressed.elements) + 8*cap(compressed.cuts)
}

// compressRows takes data[start:] of a page.
func compressRows(rows []byte, start int) compressedRows {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], s2.MaxEncodedLen(len(rows)))
	_, elements, _ := cutUvarint(s2.EncodeSnappy((*scratch)[:cap(*scratch)], rows))
	if len(elements) > len(rows)*3/4 {
		return compressedRows{isAttempted: true}
	}
	cuts := make([]elementCut, 1, 2+len(rows)/cutSpacingBytes)
	for rowBytes, offset := 0, 0; offset < len(elements); {
		decodedBytes, encodedBytes := measureElement(elements[offset:])
		if rowBytes, offset = rowBytes+decodedBytes, offset+encodedBytes; rowBytes >= int(cuts[len(cuts)-1].rowBytes)+cutSpacingBytes {
			cuts = append(cuts, elementCut{int32(rowBytes), int32(offset)})
		}
	}
	return compressedRows{isAttempted: true, start: start, elements: bytes.Clone(elements), cuts: cuts}
}

// The low two bits of an element's first byte give its kind. The other six are a length minus one, unless they are at
// least longLiteralCode in a literal, whose length then follows in one to four bytes.
const (
	elementLiteral, elementCopy1, elementCopy2 = 0, 1, 2
	longLiteralCode                            = 60
)

// measureElement returns the sizes of the first of elements, which are valid.
func measureElement(elements []byte) (decodedBytes, encodedBytes int) {
	switch kind, code := elements[0]&3, int(elements[0]>>2); {
	case kind == elementCopy1:
		return 4 + code&7, 2
	case kind == elementCopy2:
		return code + 1, 3
	case kind != elementLiteral:
		return code + 1, 5
	case code < longLiteralCode:
		return code + 1, code + 2
	default:
		var length [4]byte
		lengthBytes := copy(length[:code-longLiteralCode+1], elements[1:])
		decodedBytes = int(binary.LittleEndian.Uint32(length[:])) + 1
		return decodedBytes, 1 + lengthBytes + decodedBytes
	}
}

func appendLiteral(block, literal []byte) []byte {
	if len(literal) == 0 {
		return block
	}
	const fourByteLength = (longLiteralCode + 3) << 2
	return append(binary.LittleEndian.AppendUint32(append(block, fourByteLength), uint32(len(literal)-1)), literal...)
}

// appendBlock appends data[start:end] as a Snappy block, or nothing if none of it is compressed.
func (compressed *compressedRows) appendBlock(block, data []byte, start, end int) []byte {
	cuts := compressed.cuts
	index := sort.Search(len(cuts), func(index int) bool { return compressed.start+int(cuts[index].rowBytes) > end }) - 1
	if index <= 0 {
		return block
	}
	block = appendLiteral(binary.AppendUvarint(block, uint64(end-start)), data[start:compressed.start])
	block = append(block, compressed.elements[:cuts[index].elementBytes]...)
	return appendLiteral(block, data[compressed.start+int(cuts[index].rowBytes):end])
}
