package cli

import (
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// spanFlags are the flags that name spans. An empty bound is always an error, so that an unset
// shell variable cannot widen a span.
type spanFlags struct {
	prefixes, tuples, starts, ends          []string
	isAll, isUnboundedStart, isUnboundedEnd bool
	// requiresSeparator is set by the commands that would remove or reveal a neighbor's rows.
	requiresSeparator bool
}

const spanHelp = `A span is --prefix P, --tuple ELEMENTS, --start A --end B (A is included, B is not) or --all.
--unbounded-start and --unbounded-end replace one bound. Tuple elements are separated by commas:
integers, and strings, which need double quotes if they look like integers.`

func (flags *spanFlags) addTo(command *cobra.Command) {
	set := command.Flags()
	set.StringArrayVar(&flags.prefixes, "prefix", nil, "the keys that begin with these `bytes`")
	set.StringArrayVar(&flags.tuples, "tuple", nil, "the tuple keys that begin with these `elements`, such as 12,general")
	set.StringArrayVar(&flags.starts, "start", nil, "the first `key` of the span")
	set.StringArrayVar(&flags.ends, "end", nil, "the first `key` after the span")
	set.BoolVar(&flags.isUnboundedStart, "unbounded-start", false, "the span has no lower bound")
	set.BoolVar(&flags.isUnboundedEnd, "unbounded-end", false, "the span has no upper bound")
	set.BoolVar(&flags.isAll, "all", false, "every key")
}

// isEmpty reports whether no span flag was given.
func (flags *spanFlags) isEmpty() bool {
	return len(flags.prefixes)+len(flags.tuples)+len(flags.starts)+len(flags.ends) == 0 &&
		!flags.isAll && !flags.isUnboundedStart && !flags.isUnboundedEnd
}

// getSpan returns the only span.
func (flags *spanFlags) getSpan(app *app) (keyspan.Span, error) {
	spans, err := flags.getSpans(app)
	if err != nil {
		return keyspan.Span{}, err
	}
	if len(spans) > 1 {
		return keyspan.Span{}, newInputError("the flags name %d spans, expected 1", len(spans))
	}
	return spans[0], nil
}

// getSpans returns one or more valid spans.
func (flags *spanFlags) getSpans(app *app) ([]keyspan.Span, error) {
	if flags.isEmpty() {
		return nil, newInputError("no span given; use --prefix, --tuple, --start with --end, or --all")
	}
	spans, err := flags.getBoundedSpans(app)
	if err != nil {
		return nil, err
	}
	for _, text := range flags.prefixes {
		prefix, err := app.parseBound("--prefix", text)
		if err == nil && flags.requiresSeparator {
			err = app.checkSeparator(prefix)
		}
		if err != nil {
			return nil, err
		}
		spans = append(spans, keyspan.FromPrefix(prefix))
	}
	for _, text := range flags.tuples {
		span, err := parseTupleSpan(text)
		if err != nil {
			return nil, err
		}
		spans = append(spans, span)
	}
	if flags.isAll {
		if len(spans) > 0 {
			return nil, newInputError("--all cannot be combined with another span")
		}
		spans = append(spans, keyspan.Span{})
	}
	for _, span := range spans {
		if failure := pb.NewSpan(span).Validate("span"); failure != nil {
			return nil, failure
		}
	}
	return spans, nil
}

// getBoundedSpans pairs each --start with the --end at the same index.
func (flags *spanFlags) getBoundedSpans(app *app) ([]keyspan.Span, error) {
	starts, err := app.parseBounds("--start", flags.starts, flags.isUnboundedStart)
	if err != nil {
		return nil, err
	}
	ends, err := app.parseBounds("--end", flags.ends, flags.isUnboundedEnd)
	if err != nil {
		return nil, err
	}
	if len(starts) != len(ends) {
		return nil, newInputError("each --start (or --unbounded-start) needs one --end (or --unbounded-end), but there are %d and %d", len(starts), len(ends))
	}
	spans := make([]keyspan.Span, len(starts))
	for index := range spans {
		spans[index] = keyspan.Span{Start: starts[index], End: ends[index]}
	}
	return spans, nil
}

func (app *app) parseBounds(flagName string, texts []string, isUnbounded bool) (bounds [][]byte, err error) {
	if isUnbounded {
		if len(texts) > 0 {
			return nil, newInputError("%s cannot be combined with --unbounded-%s", flagName, flagName[2:])
		}
		return [][]byte{nil}, nil
	}
	bounds = make([][]byte, len(texts))
	for index, text := range texts {
		if bounds[index], err = app.parseBound(flagName, text); err != nil {
			return nil, err
		}
	}
	return bounds, nil
}

func (app *app) parseBound(flagName, text string) ([]byte, error) {
	if text == "" {
		return nil, newInputError("%s is empty; a span without a bound needs --all, --unbounded-start or --unbounded-end", flagName)
	}
	return app.parseData(flagName, text)
}

// checkSeparator refuses a text prefix that ends inside a word, as t/12 does in t/123.
func (app *app) checkSeparator(prefix []byte) error {
	if last, _ := utf8.DecodeLastRune(prefix); app.isHex || !unicode.In(last, unicode.Letter, unicode.Number, unicode.Mark) {
		return nil
	}
	return newInputError("the prefix %.80q ends in a letter or digit, so it also matches %.81q; end it with the separator, as in %.81q, "+
		"or give the bounds with --start and --end", prefix, string(prefix)+"3", string(prefix)+"/")
}

// toClientSpan marks the empty bounds of a span from spanFlags as unbounded.
func toClientSpan(span keyspan.Span) client.Span {
	return client.Span{Start: span.Start, End: span.End, UnboundedStart: len(span.Start) == 0, UnboundedEnd: span.IsUnbounded()}
}
