package tuple_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wilvane/tidemark/tuple"
)

func ExampleGetSpan() {
	start, end := tuple.GetSpan(tuple.MustPack("12"))
	for _, tenant := range []string{"12", "123", "12\x00"} {
		key := tuple.MustPack(tenant, "general", 7)
		fmt.Printf("%q %t\n", tenant, bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0)
	}
	// Output:
	// "12" true
	// "123" false
	// "12\x00" false
}

func TestEncodingMatchesFoundationDB(t *testing.T) {
	for expected, element := range map[string]any{
		"\x00":                                 nil,
		"\x01foo\x00\xffbar\x00":               []byte("foo\x00bar"),
		"\x02F\xc3\x94O\x00\xffbar\x00":        "F\u00d4O\x00bar",
		"\x05\x01a\x00\x00\xff\x05\x00\x00":    tuple.Tuple{[]byte("a"), nil, tuple.Tuple{}},
		"\x11\xabK\x93":                        int64(-5551212),
		"\x14":                                 int64(0),
		"\x16\x01\x00":                         int64(256),
		"\x0c\x7f\xff\xff\xff\xff\xff\xff\xff": int64(math.MinInt64),
		"\x1c\x80\x00\x00\x00\x00\x00\x00\x00": uint64(1 << 63),
		"\x20\x3d\xd7\xff\xff":                 float32(-42),
		"\x21\xbf\xf0\x00\x00\x00\x00\x00\x00": 1.0,
		"\x26":                                 false,
		"\x27":                                 true,
		"\x300123456789abcdef":                 tuple.UUID([]byte("0123456789abcdef")),
	} {
		require.Equal(t, []byte(expected), tuple.MustPack(element))
		actual, err := tuple.Unpack([]byte(expected))
		require.NoError(t, err)
		require.Equal(t, tuple.Tuple{element}, actual)
	}
}

func TestOrderAndSpansFollowElements(t *testing.T) {
	texts := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, '1', 0xff}), 0, 3), func(text []byte) string { return string(text) })
	rapid.Check(t, func(t *rapid.T) {
		leftText, rightText := texts.Draw(t, "leftText"), texts.Draw(t, "rightText")
		leftNumber, rightNumber := rapid.Int64().Draw(t, "leftNumber"), rapid.Int64().Draw(t, "rightNumber")
		left, right := tuple.MustPack(leftText, leftNumber), tuple.MustPack(rightText, rightNumber)
		require.Equal(t, cmp.Or(cmp.Compare(leftText, rightText), cmp.Compare(leftNumber, rightNumber)), bytes.Compare(left, right))

		start, end := tuple.GetSpan(tuple.MustPack(leftText))
		require.Equal(t, leftText == rightText, bytes.Compare(start, right) <= 0 && bytes.Compare(right, end) < 0)
	})
}

func TestInvalidInputIsRefused(t *testing.T) {
	_, err := tuple.Pack("tenant", struct{}{})
	require.EqualError(t, err, "tuple element 1 has unsupported type struct {}")
	for key, expected := range map[string]string{
		"\x02abc":                              "no terminator",
		"\x05\x14":                             "no terminator",
		"\x16\x01":                             "needs 2 bytes, but 1 remain",
		"\x16\x00\x01":                         "shortest form",
		"\x0c\x00\x00\x00\x00\x00\x00\x00\x00": "does not fit",
		"\x14\x40":                             "type code 0x40",
		strings.Repeat("\x05", 100):            "limit of 64",
	} {
		_, err := tuple.Unpack([]byte(key))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(tuple.MustPack("a\x00", -7, tuple.Tuple{nil, 1.5, []byte{0}}, true, uint64(math.MaxUint64)))
	f.Fuzz(func(t *testing.T, key []byte) {
		if elements, err := tuple.Unpack(key); err == nil {
			require.Equal(t, string(key), string(tuple.MustPack(elements...)))
		}
	})
}
