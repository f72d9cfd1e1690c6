package cli

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// openInput opens path, or standard input for "-". A file is closed when the command ends.
func (app *app) openInput(path string) (io.Reader, error) {
	if path == "-" {
		return app.stdin, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, newInputError("%w", err)
	}
	app.cleanups = append(app.cleanups, func() { _ = file.Close() })
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, nil
	}
	return &cancelableReader{interruption: app.interruption, source: file}, nil
}

// readLines calls visit for each line of a text file that is not blank, without its line ending.
// It adds the line number to an error.
func readLines(reader io.Reader, visit func(line []byte) error) error {
	// A JSON escape takes six bytes for one.
	const maxLineBytes = 6*(pb.MaxKeyBytes+pb.MaxValueBytes) + 1024
	buffered := bufio.NewReader(reader)
	mark, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	isUTF16 := string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		// The decoder replaces what it cannot decode, which would merge distinct keys.
		if isUTF16 && bytes.ContainsRune(scanner.Bytes(), utf8.RuneError) {
			return fmt.Errorf(`line %d: the UTF-16 text has an unpaired surrogate, or U+FFFD; write that character as \ufffd`, lineNumber)
		}
		if err := visit(scanner.Bytes()); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is above the limit of %d bytes", lineNumber, maxLineBytes)
	}
	return scanner.Err()
}

// decodeJSONLine refuses unknown and repeated fields, and text that is not UTF-8.
func decodeJSONLine(line []byte, record any) error {
	if err := json.Unmarshal(line, record, json.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("expected one JSON object with the documented fields on each line: %w", err)
	}
	return nil
}

// decodeData reverses encodeData for the JSON fields name and name_hex, of which one is required.
// An empty field beside the other one counts as absent, because spreadsheets and typed records write it so.
func (app *app) decodeData(name string, text, exactHex *string) ([]byte, error) {
	switch {
	case exactHex != nil && (*exactHex != "" || text == nil):
		data, err := hex.DecodeString(*exactHex)
		if err != nil {
			return nil, fmt.Errorf("%s_hex is not hexadecimal: %w", name, err)
		}
		if text != nil && !slices.Contains([]string{"", string(data), quoteBinary(data), *exactHex}, *text) {
			return nil, fmt.Errorf("the fields %q and \"%s_hex\" differ, expected only one of them", name, name)
		}
		return data, nil
	case text == nil:
		return nil, fmt.Errorf("the field %q is missing", name)
	}
	return app.parseData(name, *text)
}
