package rowfile

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/tuple"
)

// DecodeLine refuses unknown and repeated fields, and text that is not UTF-8.
func DecodeLine(line []byte, record any) error {
	err := json.Unmarshal(line, record, json.RejectUnknownMembers(true))
	if err != nil {
		return fmt.Errorf("expected one JSON object with the documented fields on each line: %w", err)
	}
	return nil
}

// DecodeData returns the bytes of the fields name and name_hex, of which one is required. With isHex, both are hexadecimal.
// An empty field beside the other one counts as absent, because spreadsheets and typed records write it so.
func DecodeData(name string, text, exactHex *string, isHex bool) ([]byte, error) {
	switch {
	case exactHex != nil && (*exactHex != "" || text == nil):
		data, err := hex.DecodeString(*exactHex)
		if err != nil {
			return nil, fmt.Errorf("%s_hex is not hexadecimal: %w", name, err)
		}
		if text != nil && *text != "" && *text != string(data) && *text != *exactHex && !isQuotedForm(*text, data) {
			return nil, fmt.Errorf("the fields %q and \"%s_hex\" differ, expected only one of them", name, name)
		}
		return data, nil
	case text == nil:
		return nil, fmt.Errorf("the field %q is missing", name)
	case !isHex:
		return []byte(*text), nil
	}
	data, err := hex.DecodeString(*text)
	if err != nil {
		return nil, fmt.Errorf("%s %.80q is not hexadecimal, as --hex requires: %w", name, *text, err)
	}
	return data, nil
}

// isQuotedForm reports whether text describes binary data as the JSON output of scan does.
func isQuotedForm(text string, data []byte) bool {
	unquoted, err := strconv.Unquote(text)
	return err == nil && unquoted == string(data)
}

// EncodeTuple encodes a JSON array of strings and integers.
func EncodeTuple(array jsontext.Value) (key []byte, err error) {
	var elements []jsontext.Value
	if json.Unmarshal(array, &elements) != nil || len(elements) == 0 {
		return nil, fmt.Errorf("tuple is %.64s, expected a non-empty array", array)
	}
	for index, element := range elements {
		var text string
		if element.Kind() == '"' && json.Unmarshal(element, &text) == nil {
			key = tuple.AppendString(key, text)
		} else if signed, err := strconv.ParseInt(string(element), 10, 64); err == nil {
			key = tuple.AppendInt(key, signed)
		} else if unsigned, err := strconv.ParseUint(string(element), 10, 64); err == nil {
			key = tuple.AppendUint(key, unsigned)
		} else {
			return nil, fmt.Errorf("tuple element %d is %.64s, expected a string or a 64-bit integer", index+1, element)
		}
	}
	return key, nil
}

// parseTimestamp returns the field timestamp, or zero if it is absent, null or 0.
func parseTimestamp(field jsontext.Value) (hlc.Timestamp, error) {
	if len(field) == 0 || field.Kind() == 'n' {
		return 0, nil
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, len(time.RFC3339Nano)), field)
	if err != nil {
		text = field
	}
	nanoseconds, err := strconv.ParseUint(string(text), 10, 64)
	switch {
	case err != nil:
		return parseTime(string(text))
	case nanoseconds != 0 && hlc.Timestamp(nanoseconds) < hlc.MinOrigin:
		return 0, fmt.Errorf("timestamp %d is before 1971; the unit is Unix nanoseconds, and the field is optional", nanoseconds)
	}
	return hlc.Timestamp(nanoseconds), nil
}

// timeLayouts are RFC 3339, and its forms with the shorter offsets that SQL databases write.
var timeLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05Z0700"}

func parseTime(text string) (hlc.Timestamp, error) {
	for _, layout := range timeLayouts {
		parsed, err := time.Parse(layout, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
		if err != nil {
			continue
		}
		timestamp := hlc.FromTime(parsed)
		if timestamp < hlc.MinOrigin || !timestamp.ToTime().Equal(parsed) {
			return 0, fmt.Errorf("timestamp is %s, expected a time from 1971 to 2261; the field is optional", text)
		}
		return timestamp, nil
	}
	return 0, fmt.Errorf("timestamp is %.64q, expected Unix nanoseconds or a time with its zone, such as 2027-01-31T12:00:00Z", text)
}
