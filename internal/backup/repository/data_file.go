package repository

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// indexPrefixBytes is the size of the first read of a data file, which usually includes its index.
	indexPrefixBytes = 32 << 10
	// verificationReadBytes limits one read of VerifyFiles. It exceeds the usual file of a base.
	verificationReadBytes = 20 << 20
)

// FileBuilder encodes a data file in memory. The zero value has no pieces.
type FileBuilder struct {
	pieces []*backuppb.Piece
	// payload has the finished blocks, of which those from pieceOffset on belong to the unfinished piece, as block does.
	payload, block []byte
	pieceOffset    int
	err            error
}

// Reset removes the pieces and records, and keeps their memory.
func (builder *FileBuilder) Reset() {
	*builder = FileBuilder{payload: builder.payload[:0], block: builder.block[:0]}
}

// AddRecord copies record into the unfinished piece. A piece of changes may have any order, and repetitions. A piece of a base has
// its versions by key and newest first.
func (builder *FileBuilder) AddRecord(record *rowblock.Record) {
	builder.block = rowblock.AppendRecord(builder.block, record)
	if len(builder.block) >= blockBytes {
		builder.finishBlock()
	}
}

func (builder *FileBuilder) finishBlock() {
	if len(builder.block) > 0 && builder.err == nil {
		builder.payload, builder.err = appendBlock(builder.payload, builder.block)
	}
	builder.block = builder.block[:0]
}

// FinishPiece makes a piece of the records since the last call, even if there are none. See backuppb.Piece.
func (builder *FileBuilder) FinishPiece(span keyspan.Span, start, end hlc.Timestamp, logGaps ...*shardpb.LogGap) {
	builder.finishBlock()
	blocks := builder.payload[builder.pieceOffset:]
	builder.pieces = append(builder.pieces, &backuppb.Piece{
		Span: pb.NewSpan(span), StartTimestamp: uint64(start), EndTimestamp: uint64(end), LogGaps: logGaps,
		Offset: uint64(builder.pieceOffset), ByteCount: uint64(len(blocks)), Checksum: xxhash.Sum64(blocks),
	})
	builder.pieceOffset = len(builder.payload)
}

// DiscardPiece removes the records since the last FinishPiece.
func (builder *FileBuilder) DiscardPiece() {
	builder.payload, builder.block = builder.payload[:builder.pieceOffset], builder.block[:0]
}

// GetByteCount returns about the size of the file.
func (builder *FileBuilder) GetByteCount() int { return len(builder.payload) + len(builder.block) }

// WriteDataFile stores the finished pieces of builder. Every call for one sequence of a stream must have the same arguments.
// A change file is published once it exists, and a base by a segment.
func (repository *Repository) WriteDataFile(name FileName, builder *FileBuilder) error {
	data, err := encodeFile(repository.GetID(), name.getPath(), &backuppb.FileIndex{Pieces: builder.pieces}, builder.payload)
	if err != nil || builder.err != nil {
		return cmp.Or(err, builder.err)
	}
	return repository.store.ReplaceFile(name.getPath(), data)
}

// DataFile is a file whose index has been read. It is immutable.
type DataFile struct {
	Name       FileName
	Pieces     []*backuppb.Piece
	repository *Repository
	// prefix has the first bytes of the file.
	prefix        []byte
	payloadOffset int
}

// OpenDataFile reads the index of a file and, if needsAllPieces is set, the rest with the same request.
func (repository *Repository) OpenDataFile(name FileName, needsAllPieces bool) (*DataFile, error) {
	if needsAllPieces {
		return repository.openWithPrefix(name, objectstore.Unlimited)
	}
	return repository.openWithPrefix(name, indexPrefixBytes)
}

func (repository *Repository) openWithPrefix(name FileName, minBytes int) (*DataFile, error) {
	index := new(backuppb.FileIndex)
	prefix, payloadOffset, err := repository.readPrefix(name.getPath(), minBytes, index)
	return &DataFile{Name: name, Pieces: index.Pieces, repository: repository, prefix: prefix, payloadOffset: payloadOffset}, err
}

// copyWithoutIndex returns a file that reads the same pieces, and retains none of the downloaded bytes.
func (file *DataFile) copyWithoutIndex() *DataFile {
	return &DataFile{Name: file.Name, repository: file.repository, payloadOffset: file.payloadOffset}
}

// readPayload returns fewer than byteCount bytes if the file ends.
func (file *DataFile) readPayload(payloadOffset, byteCount int) ([]byte, error) {
	offset := file.payloadOffset + payloadOffset
	if offset+byteCount <= len(file.prefix) {
		return file.prefix[offset : offset+byteCount], nil
	} else if byteCount == 0 {
		return nil, nil
	}
	return file.repository.readRange(file.Name.getPath(), offset, byteCount)
}

func (file *DataFile) verifyChecksum(piece *backuppb.Piece, actual uint64) error {
	if actual == piece.Checksum {
		return nil
	}
	return newInvalidError(file.Name.getPath(), fmt.Errorf("%d bytes at offset %d are corrupt or truncated: expected checksum %#x, actual %#x",
		piece.ByteCount, file.payloadOffset+int(piece.Offset), piece.Checksum, actual))
}

// ReadPiece returns the verified blocks of piece, for VisitRecords.
func (file *DataFile) ReadPiece(piece *backuppb.Piece) ([]byte, error) {
	blocks, err := file.readPayload(int(piece.Offset), int(piece.ByteCount))
	if err != nil {
		return nil, err
	}
	return blocks, file.verifyChecksum(piece, xxhash.Sum64(blocks))
}

// streamPiece is ReadPiece and VisitRecords with reads of at most readBytes. The checksum covers the whole piece, so after an
// error the visited records may be corrupt.
func (file *DataFile) streamPiece(piece *backuppb.Piece, readBytes int, visit func(*rowblock.Record)) error {
	var undecoded []byte
	var decodeError error
	digest := xxhash.New()
	for offset, end := int(piece.Offset), int(piece.Offset+piece.ByteCount); offset < end; offset += readBytes {
		byteCount := min(readBytes, end-offset)
		data, err := file.readPayload(offset, byteCount)
		if err != nil {
			return err
		}
		if _, _ = digest.Write(data); len(data) < byteCount {
			break
		} else if decodeError != nil { // The checksum decides which error is reported.
			continue
		}
		if len(undecoded) > 0 {
			data = append(undecoded, data...)
		}
		completeBytes := measureCompleteBlocks(data)
		decodeError, undecoded = VisitRecords(data[:completeBytes], visit), bytes.Clone(data[completeBytes:])
	}
	if err := cmp.Or(file.verifyChecksum(piece, digest.Sum64()), decodeError); err != nil {
		return err
	}
	return VisitRecords(undecoded, visit) // It fails unless the last block was complete.
}

// VisitRecords passes the records in the result of ReadPiece to visit, which must not retain their keys and values.
func VisitRecords(blocks []byte, visit func(*rowblock.Record)) error {
	return visitBlocks(blocks, func(block []byte) error { return rowblock.VisitRecords(block, visit) })
}

// VerifyFiles reads and decodes the whole of each file of run.
func (repository *Repository) VerifyFiles(run *backuppb.Run) error {
	names, err := repository.FindFiles(Stream(run.Stream), run.FirstSequence, run.LastSequence)
	for index := 0; index < len(names) && err == nil; index++ {
		var file *DataFile
		file, err = repository.openWithPrefix(names[index], verificationReadBytes)
		for _, piece := range file.Pieces {
			if err == nil {
				err = file.streamPiece(piece, verificationReadBytes, func(*rowblock.Record) {})
			}
		}
	}
	return err
}
