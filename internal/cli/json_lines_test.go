package cli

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
		err = readLines(bytes.NewReader(content), func(line []byte) error {
			lines = append(lines, string(line))
			return nil
		})
		require.ErrorContains(t, err, "line 2: the UTF-16 text has an unpaired surrogate")
		require.Equal(t, []string{"\U0001f600"}, lines)
	}
}
