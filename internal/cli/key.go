package cli

import (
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

func parseTuple(text string) ([]byte, error) {
	key, err := tuple.ParseKey(text)
	if err != nil {
		return nil, newInputError("--tuple %q: %w", text, err)
	}
	return key, nil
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

// describeKey formats a key for a message, as a tuple if it is one.
func (app *app) describeKey(key []byte) string {
	if text, isTuple := tuple.DescribeKey(key); isTuple && !app.isHex {
		return text
	}
	return app.formatData(key)
}

// formatSpan formats a span for a terminal, with the bounds that are tuples as tuples.
func (app *app) formatSpan(span keyspan.Span) string {
	if text, hasTuple := tuple.DescribeSpan(span.Start, span.End); hasTuple && !app.isHex {
		return text
	}
	return app.formatRawSpan(span)
}
