package cli

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/tuple"
)

// keyFlags select how a command reads its KEY argument.
type keyFlags struct {
	isTuple bool
}

func (flags *keyFlags) addTo(command *cobra.Command) {
	command.Flags().BoolVar(&flags.isTuple, "tuple", false, "KEY is a list of tuple elements, such as 12,general,7")
}

func (flags *keyFlags) parseKey(app *app, text string) ([]byte, error) {
	if flags.isTuple {
		return parseTuple(text)
	}
	return app.parseData("KEY", text)
}

var (
	// tupleElement matches one element and the comma or end of text after it.
	tupleElement = regexp.MustCompile(`^\s*("(?:[^"\\]|\\.)*"|[^,"]*[^,"\s])\s*(,|$)`)
	integerLike  = regexp.MustCompile(`^[+-]?\d+$`)
)

// parseTuple encodes comma-separated elements: decimal integers, quoted strings with Go's escapes,
// and other text as strings. An empty element is an error, since it may be an unset variable.
func parseTuple(text string) ([]byte, error) {
	var key []byte
	for remaining, index := text, 1; ; index++ {
		match := tupleElement.FindStringSubmatch(remaining)
		if match == nil {
			return nil, newInputError("--tuple %q: element %d is empty or wrongly quoted", text, index)
		}
		var err error
		if key, err = appendTupleElement(key, match[1]); err != nil {
			return nil, newInputError("--tuple %q: element %d: %w", text, index, err)
		}
		if match[2] == "" {
			return key, nil
		}
		remaining = remaining[len(match[0]):]
	}
}

func appendTupleElement(key []byte, element string) ([]byte, error) {
	if element[0] == '"' {
		text, err := strconv.Unquote(element)
		return tuple.AppendString(key, text), err
	}
	if !integerLike.MatchString(element) {
		return tuple.AppendString(key, element), nil
	}
	if signed, err := strconv.ParseInt(element, 10, 64); err == nil && strconv.FormatInt(signed, 10) == element {
		return tuple.AppendInt(key, signed), nil
	}
	if unsigned, err := strconv.ParseUint(element, 10, 64); err == nil && strconv.FormatUint(unsigned, 10) == element {
		return tuple.AppendUint(key, unsigned), nil
	}
	return nil, errors.New("expected a 64-bit integer without a plus sign or leading zeros, or a string in double quotes")
}

func parseTupleSpan(text string) (keyspan.Span, error) {
	prefix, err := parseTuple(text)
	start, end := tuple.GetSpan(prefix)
	return keyspan.Span{Start: start, End: end}, err
}

// formatKey is formatData, except that it prints a tuple key as its elements if isTuple is set.
func (app *app) formatKey(key []byte, isTuple bool) string {
	if !isTuple || app.isHex {
		return app.formatData(key)
	}
	elements, err := tuple.Unpack(key)
	if err != nil {
		return app.formatData(key)
	}
	return elements.String()
}
