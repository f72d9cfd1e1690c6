// Package statefile reads and atomically replaces small, checksummed files. A file is a 4-byte magic,
// a little-endian uint32 format version, the CRC-32C of the rest, and a protobuf message.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"

	"github.com/wilvane/tidemark/internal/env"
)

const headerBytes = 12

// ErrDamaged matches the errors of a file that exists but cannot be decoded.
var ErrDamaged = errors.New("damaged file")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Message is the contents of a file.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// File names a file and its format. Its methods block on I/O, and writes must not overlap.
type File struct {
	FS          env.FS
	Path, Magic string
	Version     uint32
}

// ReadMessage decodes the file into message. The error matches fs.ErrNotExist if there is no file.
func (file File) ReadMessage(message Message) error {
	handle, err := file.FS.Open(file.Path)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }()
	size, err := handle.GetSize()
	if err != nil {
		return err
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(handle, 0, size), encoded); err != nil {
		return err
	}
	if err := file.decodeMessage(encoded, message); err != nil {
		return fmt.Errorf("%w %s: %w", ErrDamaged, file.Path, err)
	}
	return nil
}

func (file File) decodeMessage(encoded []byte, message Message) error {
	if len(encoded) < headerBytes {
		return fmt.Errorf("size %d is below the header's %d", len(encoded), headerBytes)
	}
	if version := binary.LittleEndian.Uint32(encoded[4:]); string(encoded[:4]) != file.Magic || version != file.Version {
		return fmt.Errorf("magic %q and format version %d, expected %q and %d", encoded[:4], version, file.Magic, file.Version)
	}
	expected, actual := binary.LittleEndian.Uint32(encoded[8:]), crc32.Checksum(encoded[headerBytes:], checksumTable)
	if expected != actual {
		return fmt.Errorf("checksum mismatch: expected %#x, actual %#x", expected, actual)
	}
	return message.UnmarshalVT(encoded[headerBytes:])
}

// WriteMessage replaces the file, through Path with ".tmp". The contents are durable when it returns.
func (file File) WriteMessage(message Message) error {
	payload, err := message.MarshalVT()
	if err != nil {
		return err
	}
	encoded := binary.LittleEndian.AppendUint32([]byte(file.Magic), file.Version)
	encoded = append(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(payload, checksumTable)), payload...)
	handle, err := file.FS.Create(file.Path + ".tmp")
	if err != nil {
		return err
	}
	if _, err = handle.WriteAt(encoded, 0); err == nil {
		err = handle.Sync()
	}
	if err := errors.Join(err, handle.Close()); err != nil {
		return err
	}
	if err := file.FS.Rename(file.Path+".tmp", file.Path); err != nil {
		return err
	}
	return file.FS.SyncDirectory(filepath.Dir(file.Path))
}
