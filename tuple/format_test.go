package tuple_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/tuple"
)

func TestDescribeSpanShowsOnlyTuplesAsTuples(t *testing.T) {
	for expected, bounds := range map[string][2]string{
		`tuple (12,"a\n")`:             {"\x15\x0c\x02a\n\x00", "\x15\x0c\x02a\n\x00\xff"},
		`[(12), (13))`:                 {"\x15\x0c", "\x15\x0d"},
		`[("a"...), (12)+"\x16\x01")`:  {"\x02a", "\x15\x0c\x16\x01"},
		`[(12,"gen"...), (12)+"\xff")`: {"\x15\x0c\x02gen", "\x15\x0c\xff"},
		`["", (0))`:                    {"", "\x14"},
		`[(0), unbounded)`:             {"\x14", ""},
		`["", "\xff")`:                 {"", "\xff"},
		`["&", "'a")`:                  {"&", "'a"},
		`["\x00\x00", "\x00\x00\x03")`: {"\x00\x00", "\x00\x00\x03"},
		`["00123456789abcdef", "00123456789abcdef\x00")`: {"00123456789abcdef", "00123456789abcdef\x00"},
	} {
		actual, hasTuple := tuple.DescribeSpan([]byte(bounds[0]), []byte(bounds[1]))
		require.Equal(t, expected, actual)
		require.Equal(t, strings.Contains(expected, "("), hasTuple, expected)
	}
}
