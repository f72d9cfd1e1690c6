package rowfile

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnpairedSurrogateIsRefused(t *testing.T) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		content, err := binary.Append(nil, order, []uint16{0xfeff, 0xd83d, 0xde00, '\n', 'a', 0xd83d, 'b', '\n'})
		require.NoError(t, err)
		var lines []string
		err = ReadLines(bytes.NewReader(content), func(line []byte) error {
			lines = append(lines, string(line))
			return nil
		})
		require.ErrorContains(t, err, "line 2: the UTF-16 text has an unpaired surrogate")
		require.Equal(t, []string{"\U0001f600"}, lines)
	}
}

func TestLineWithBothFormsOfAValueLosesNeither(t *testing.T) {
	for _, valid := range []struct{ text, exactHex, expected string }{
		{"hello", "", "hello"}, {"", "c328", "\xc3("}, {`"\xc3("`, "c328", "\xc3("}, {"a", "61", "a"}, {"", "", ""},
	} {
		data, err := DecodeData("value", &valid.text, &valid.exactHex, false)
		require.NoError(t, err)
		require.Equal(t, valid.expected, string(data))
	}
	edited, stale := "edited", "c328"
	_, err := DecodeData("value", &edited, &stale, false)
	require.ErrorContains(t, err, `"value" and "value_hex" differ`)
}
