package tuple_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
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

func TestUnsupportedTypeIsRefused(t *testing.T) {
	_, err := tuple.Pack("tenant", struct{}{})
	require.EqualError(t, err, "tuple element 1 has unsupported type struct {}")
}

func FuzzUnpack(f *testing.F) {
	f.Add(tuple.MustPack("a\x00", -7, tuple.Tuple{nil, 1.5, []byte{0}}, true, uint64(math.MaxUint64)))
	f.Fuzz(func(t *testing.T, key []byte) {
		if elements, err := tuple.Unpack(key); err == nil {
			require.Equal(t, string(key), string(tuple.MustPack(elements...)))
		}
	})
}
