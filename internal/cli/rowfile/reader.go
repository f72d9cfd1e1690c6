package rowfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// inputLine is a Line with the forms that only other sources write.
type inputLine struct {
	Line
	Tuple     jsontext.Value `json:"tuple"`
	Timestamp jsontext.Value `json:"timestamp"`
}

// Reader reads the rows of an export, or of a file that has only rows.
type Reader struct {
	// Header is nil unless the file is an export. Footer is set once its end has been read.
	Header *Header
	Footer *Footer
	// RowCount counts the rows that ReadRow has returned.
	RowCount uint64

	lines *lineReader
	isHex bool
	// isSection is set if the reader has a part of a file, whose footer is already checked.
	isSection bool
	// line is the last decoded line. isPending is set if ReadRow has yet to use it.
	line      inputLine
	isPending bool
}

// NewReader reads the first line of source. With isHex, the keys and values of a file without a header are hexadecimal.
func NewReader(source io.Reader, isHex bool) (*Reader, error) {
	lines, err := newLineReader(source)
	if err != nil {
		return nil, err
	}
	reader := &Reader{lines: lines}
	hasLine, err := reader.decodeNextLine()
	if err != nil {
		return nil, err
	} else if !hasLine {
		return nil, errors.New("the file has no rows")
	}
	reader.Header = reader.line.Header
	reader.isPending, reader.isHex = reader.Header == nil, isHex && reader.Header == nil
	return reader, nil
}

// ReadRow returns the next valid row. At the end of a complete file, hasRow is false without an error.
func (reader *Reader) ReadRow() (row client.Row, hasRow bool, err error) {
	hasLine := reader.isPending
	if !hasLine {
		hasLine, err = reader.decodeNextLine()
	}
	reader.isPending = false
	switch {
	case err != nil:
		return row, false, err
	case !hasLine:
		return row, false, reader.checkFooter()
	case reader.Footer != nil || reader.line.Header != nil:
		err = errors.New("the file holds more than one export; pass each as a file of its own")
	case reader.line.Footer != nil:
		reader.Footer = reader.line.Footer
		return reader.ReadRow()
	default:
		row, err = reader.line.convertToRow(reader.isHex)
	}
	if err != nil {
		return row, false, reader.lines.addLineNumber(err)
	}
	reader.RowCount++
	return row, true, nil
}

// HasAddedRows reports whether a file that was read to its end has more rows than its footer counts.
func (reader *Reader) HasAddedRows() bool {
	return reader.Footer != nil && reader.RowCount > reader.Footer.RowCount
}

// AddLineNumber returns err with the number of the line of the last row.
func (reader *Reader) AddLineNumber(err error) error { return reader.lines.addLineNumber(err) }

func (reader *Reader) checkFooter() error {
	switch {
	case reader.isSection:
	case reader.Header != nil && reader.Footer == nil:
		return errors.New("the export has no footer, so it is incomplete; finish it with 'tidemark export --resume'")
	case reader.Footer != nil && reader.RowCount < reader.Footer.RowCount:
		return fmt.Errorf("the export's row count is %d, but its footer counts %d; if you removed rows, correct row_count",
			reader.RowCount, reader.Footer.RowCount)
	}
	return nil
}

func (reader *Reader) decodeNextLine() (hasLine bool, _ error) {
	text, err := reader.lines.readLine()
	if errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	reader.line = inputLine{Tuple: reader.line.Tuple[:0], Timestamp: reader.line.Timestamp[:0]}
	err = reader.line.decodeText(text)
	if err != nil {
		return false, reader.lines.addLineNumber(err)
	}
	return true, nil
}

func (line *inputLine) decodeText(text []byte) error {
	err := DecodeLine(text, line)
	if unknown, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic && errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("the field %.64q is unknown; a row has key, key_hex or tuple, value or value_hex, and optionally timestamp",
			unknown.JSONPointer.LastToken())
	}
	switch {
	case err != nil:
	case line.DeletedTimestamp != 0, line.OverwrittenTimestamp != 0, line.LoadedTimestamp != 0:
		err = errors.New("the row is a deleted, overwritten or loaded version from 'export --versions'")
	case (line.Header != nil || line.Footer != nil) && (line.Key != nil || line.KeyHex != nil || line.hasTuple()):
		err = errors.New("the line has both a row and an export's header or footer")
	case line.Header != nil && line.Header.Version == VersionsFormatVersion:
		err = fmt.Errorf("the export has version %d, from --versions; importing it would restore deleted rows", VersionsFormatVersion)
	case line.Header != nil:
		_, err = line.Header.GetSpan()
	}
	return err
}

func (line *inputLine) hasTuple() bool { return len(line.Tuple) > 0 && line.Tuple.Kind() != 'n' }

func (line *inputLine) decodeKey(isHex bool) ([]byte, error) {
	switch {
	case !line.hasTuple():
		return DecodeData("key", line.Key, line.KeyHex, isHex)
	case line.Key != nil && *line.Key != "" || line.KeyHex != nil && *line.KeyHex != "":
		return nil, errors.New("tuple excludes key and key_hex")
	}
	return EncodeTuple(line.Tuple)
}

func (line *inputLine) convertToRow(isHex bool) (row client.Row, _ error) {
	var keyError, valueError, timestampError error
	row.Key, keyError = line.decodeKey(isHex)
	row.Value, valueError = DecodeData("value", line.Value, line.ValueHex, isHex)
	row.Timestamp, timestampError = parseTimestamp(line.Timestamp)
	switch err := cmp.Or(keyError, valueError, timestampError); {
	case err != nil:
		return row, err
	case len(row.Key) == 0 || len(row.Key) > pb.MaxKeyBytes:
		return row, fmt.Errorf("key has %d bytes, expected 1 to %d", len(row.Key), pb.MaxKeyBytes)
	case len(row.Value) > pb.MaxValueBytes:
		return row, fmt.Errorf("value has %d bytes, above the limit of %d", len(row.Value), pb.MaxValueBytes)
	}
	return row, nil
}
