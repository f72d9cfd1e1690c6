// Package rowfile reads the JSON Lines files of the command line, and defines the format of exports.
package rowfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// maxLineBytes allows for a JSON escape of six bytes for each byte.
	maxLineBytes    = 6*(pb.MaxKeyBytes+pb.MaxValueBytes) + 1024
	readBufferBytes = 64 << 10
)

// lineReader reads UTF-8 text, or UTF-16 text with a byte-order mark.
type lineReader struct {
	scanner *bufio.Scanner
	isUTF16 bool
	// lineNumber is that of the last line that was read.
	lineNumber int
}

func newLineReader(source io.Reader) (*lineReader, error) {
	buffered := bufio.NewReaderSize(source, readBufferBytes)
	mark, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	return &lineReader{scanner: scanner, isUTF16: string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"}, nil
}

// readLine returns the next line that is not blank, without its line ending, or io.EOF. The next call overwrites it.
func (reader *lineReader) readLine() ([]byte, error) {
	for reader.scanner.Scan() {
		reader.lineNumber++
		line := reader.scanner.Bytes()
		// The decoder replaces what it cannot decode, which would merge distinct keys.
		if reader.isUTF16 && bytes.ContainsRune(line, utf8.RuneError) {
			return nil, reader.addLineNumber(errors.New(`the UTF-16 text has an unpaired surrogate, or U+FFFD; write that character as \ufffd`))
		}
		if len(bytes.TrimSpace(line)) > 0 {
			return line, nil
		}
	}
	switch err := reader.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d is above the limit of %d bytes", reader.lineNumber+1, maxLineBytes)
	case err != nil:
		return nil, err
	}
	return nil, io.EOF
}

func (reader *lineReader) addLineNumber(err error) error {
	return fmt.Errorf("line %d: %w", reader.lineNumber, err)
}

// ReadLines calls visit for each line of a text file that is not blank, without its line ending.
// It adds the line number to an error.
func ReadLines(source io.Reader, visit func(line []byte) error) error {
	reader, err := newLineReader(source)
	if err != nil {
		return err
	}
	for {
		line, err := reader.readLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		err = visit(line)
		if err != nil {
			return reader.addLineNumber(err)
		}
	}
}
