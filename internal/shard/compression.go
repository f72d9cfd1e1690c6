package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"

	"github.com/wilvane/tidemark/internal/hlc"
)

// The leader compresses an entry once, which saves bytes in four sockets and five logs. Smaller
// entries gain too little, and larger ones would delay the event loop. See journal/log-compression.md.
const (
	minCompressedEntryBytes = 256
	maxCompressedEntryBytes = 2 << 20
	// Entries from minLargeEntryBytes come from a busy loop, and get the faster level. That finds little in a few rows.
	minLargeEntryBytes = 8 << 10
	// So do entries with flagMayBlock, from minBlockingEntryBytes: a full disk estimates the checkpoint of purges from their size in the log.
	minBlockingEntryBytes = 1 << 10
	// valueSummaryBytes precede the compressed commands.
	valueSummaryBytes = 9
)

// scratchBuffers hold commands while they are compressed or applied.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// compressEntry returns the entry of header and commands in compressed form, or nil if that is no smaller.
func compressEntry(header, commands []byte) []byte {
	minBytes, level := minCompressedEntryBytes, minlz.LevelFastest
	if header[1]&flagMayBlock != 0 || len(commands) >= minLargeEntryBytes {
		minBytes, level = minBlockingEntryBytes, minlz.LevelSuperFast
	}
	if len(commands) < minBytes || len(commands) > maxCompressedEntryBytes {
		return nil
	}
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	const prefixBytes = entryHeaderBytes + valueSummaryBytes
	*scratch = slices.Grow((*scratch)[:0], prefixBytes+minlz.MaxEncodedLen(len(commands)))
	compressed := minlz.TryEncode((*scratch)[prefixBytes:prefixBytes], commands, level)
	if compressed == nil || valueSummaryBytes+len(compressed) >= len(commands) {
		return nil
	}
	summary, data := summarizeValues(commands), append(append(*scratch, header...), 0)
	if data[1] |= flagCompressed; summary.hasWrite {
		data[entryHeaderBytes] = 1
	}
	return bytes.Clone(append(binary.LittleEndian.AppendUint64(data, uint64(summary.lowestWatermark)), compressed...))
}

// entryBody is what follows an entry's header.
type entryBody struct {
	data         []byte
	isCompressed bool
}

// getCommandBytes returns the size of the commands, or -1 if the body is malformed.
func (body entryBody) getCommandBytes() int {
	if !body.isCompressed {
		return len(body.data)
	}
	if len(body.data) > valueSummaryBytes {
		if size, err := minlz.DecodedLen(body.data[valueSummaryBytes:]); err == nil && size <= maxCompressedEntryBytes {
			return size
		}
	}
	return -1
}

// getCommands may overwrite and replace *scratch, and return it. The body is well-formed.
func (body entryBody) getCommands(scratch *[]byte) (_ []byte, err error) {
	if !body.isCompressed {
		return body.data, nil
	}
	if *scratch, err = minlz.Decode(slices.Grow((*scratch)[:0], body.getCommandBytes()), body.data[valueSummaryBytes:]); err != nil {
		return nil, fmt.Errorf("decompress %d bytes of commands: %w", len(body.data), err)
	}
	return *scratch, nil
}

// getValueSummary decompresses nothing. The body is well-formed.
func (body entryBody) getValueSummary() valueSummary {
	if !body.isCompressed {
		return summarizeValues(body.data)
	}
	return valueSummary{hasWrite: body.data[0] != 0, lowestWatermark: hlc.Timestamp(binary.LittleEndian.Uint64(body.data[1:]))}
}
