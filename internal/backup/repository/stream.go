package repository

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	baseDirectory, changeDirectory = "bases", "changes"
	baseSuffix, changesSuffix      = "-base", "-changes"
	hexDigitCount                  = 16
	fileNameLength, pageLength     = sequenceDigitCount + 1 + hexDigitCount, 1000
)

// Stream names a directory of data files, which one process writes in order. Their sequences start at 1. Their timestamps
// start at or above the stream's and never decrease, so expiry removes a prefix.
type Stream string

// MakeBaseStream returns the stream of one run of a base. nonce is random.
func MakeBaseStream(timestamp hlc.Timestamp, writerID, nonce uint64) Stream {
	return Stream(fmt.Sprintf("%016x-%016x-%016x%s", uint64(timestamp), writerID, nonce, baseSuffix))
}

// MakeChangeStream returns a stream for change files. nonce is random.
func MakeChangeStream(timestamp hlc.Timestamp, writerID, nonce uint64) Stream {
	return Stream(fmt.Sprintf("%016x-%016x-%016x%s", uint64(timestamp), writerID, nonce, changesSuffix))
}

// parseHex returns the number at offset in name, or zero.
func parseHex(name string, offset int) uint64 {
	value, _ := strconv.ParseUint(name[min(offset, len(name)):min(offset+hexDigitCount, len(name))], 16, 64)
	return value
}

// GetTimestamp returns a lower bound of the timestamps of the stream's files.
func (stream Stream) GetTimestamp() hlc.Timestamp { return hlc.Timestamp(parseHex(string(stream), 0)) }

// GetWriterID returns the ID of the cluster that wrote the stream.
func (stream Stream) GetWriterID() uint64 { return parseHex(string(stream), hexDigitCount+1) }

// IsBase reports whether the stream holds a base instead of changes.
func (stream Stream) IsBase() bool { return strings.HasSuffix(string(stream), baseSuffix) }

func (stream Stream) getPath() string {
	if stream.IsBase() {
		return path.Join(baseDirectory, string(stream))
	}
	return path.Join(changeDirectory, string(stream))
}

// FileName identifies a data file.
type FileName struct {
	Stream   Stream
	Sequence uint64
	// Timestamp is the time from which the file's age counts: the end of a base, or the lowest start of a change file's pieces.
	Timestamp hlc.Timestamp
}

func (name FileName) getPath() string {
	return fmt.Sprintf("%s/%s-%016x", name.Stream.getPath(), formatSequence(name.Sequence), uint64(name.Timestamp))
}

// parseFileName also accepts the name of a file's temporary copy.
func parseFileName(stream Stream, name string) FileName {
	return FileName{stream, parseSequence(name), hlc.Timestamp(parseHex(name, sequenceDigitCount+1))}
}

// ListStreams returns all streams, published or not.
func (repository *Repository) ListStreams() ([]Stream, error) {
	bases, baseError := repository.listStreams(baseDirectory)
	changes, err := repository.listStreams(changeDirectory)
	return append(bases, changes...), cmp.Or(baseError, err)
}

func (repository *Repository) listStreams(directory string) (streams []Stream, _ error) {
	names, err := repository.store.ListDirectory(directory, "", objectstore.Unlimited)
	for _, name := range names {
		if stream := Stream(name); stream.GetTimestamp() != 0 && (stream.IsBase() || strings.HasSuffix(name, changesSuffix)) {
			streams = append(streams, stream)
		}
	}
	return streams, err
}

// listFiles returns the files among the first maxCount names of stream from firstSequence on.
func (repository *Repository) listFiles(stream Stream, firstSequence uint64, maxCount int) (files []FileName, _ error) {
	names, err := repository.store.ListDirectory(stream.getPath(), formatSequence(firstSequence), maxCount)
	for _, name := range names {
		if len(name) == fileNameLength {
			files = append(files, parseFileName(stream, name))
		}
	}
	return files, err
}

// FindFiles returns the files of stream from firstSequence through lastSequence. It fails if one is missing.
func (repository *Repository) FindFiles(stream Stream, firstSequence, lastSequence uint64) ([]FileName, error) {
	count := int(lastSequence + 1 - firstSequence)
	files, err := repository.listFiles(stream, firstSequence, count+pageLength/2) // Temporary copies may lie between them.
	for index := 0; index < count && err == nil; index++ {
		if sequence := firstSequence + uint64(index); index == len(files) || files[index].Sequence != sequence {
			err = newInvalidError(path.Join(stream.getPath(), formatSequence(sequence)+"-*"), fs.ErrNotExist)
		}
	}
	return slices.Clip(files[:min(count, len(files))]), err
}
