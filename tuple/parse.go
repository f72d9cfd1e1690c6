package tuple

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf8"
)

var (
	// elementPattern matches one element and the comma or end of text after it.
	elementPattern = regexp.MustCompile(`^\s*("(?:[^"\\]|\\.)*"|[^,"]*[^,"\s])\s*(,|$)`)
	integerLike    = regexp.MustCompile(`^[+-]?\d+$`)
)

// ParseKey encodes comma-separated elements: decimal integers, quoted strings with Go's escapes,
// and other text as strings. An empty element is an error, since it may be an unset variable.
func ParseKey(text string) ([]byte, error) {
	var key []byte
	for remaining, index := text, 1; ; index++ {
		match := elementPattern.FindStringSubmatch(remaining)
		if match == nil {
			return nil, fmt.Errorf("element %d is empty or wrongly quoted", index)
		}
		var err error
		if key, err = appendParsedElement(key, match[1]); err != nil {
			return nil, fmt.Errorf("element %d: %w", index, err)
		}
		if match[2] == "" {
			return key, nil
		}
		remaining = remaining[len(match[0]):]
	}
}

func appendParsedElement(key []byte, element string) ([]byte, error) {
	if element[0] == '"' {
		if !utf8.ValidString(element) { // Unquote would replace those bytes, and so merge distinct keys.
			return nil, errors.New(`the quoted string is not UTF-8; write each such byte as an escape, such as \xfc`)
		}
		text, err := strconv.Unquote(element)
		return AppendString(key, text), err
	}
	if !integerLike.MatchString(element) {
		return AppendString(key, element), nil
	}
	if signed, err := strconv.ParseInt(element, 10, 64); err == nil && strconv.FormatInt(signed, 10) == element {
		return AppendInt(key, signed), nil
	}
	if unsigned, err := strconv.ParseUint(element, 10, 64); err == nil && strconv.FormatUint(unsigned, 10) == element {
		return AppendUint(key, unsigned), nil
	}
	return nil, errors.New("expected a 64-bit integer without a plus sign or leading zeros, or a string in double quotes")
}
