package tombstone

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
)

var goldenTombstones = []Tombstone{
	{ID: RequestID{ClientID: 1, Sequence: 2, Timestamp: 3}, Span: keyspan.Span{Start: []byte("a"), End: []byte("bc")}, RuleVersion: 1, Cutoff: 4, Commit: 5},
	{RuleVersion: 1, Cutoff: 6, Commit: 7},
}

const goldenEncoding = "01" + "0100000000000000" + "0200000000000000" + "0300000000000000" + "0400000000000000" + "0500000000000000" +
	"01000000" + "02000000" + "61" + "6263" +
	"01" + "0000000000000000" + "0000000000000000" + "0000000000000000" + "0600000000000000" + "0700000000000000" +
	"00000000" + "00000000"

func TestGoldenEncoding(t *testing.T) {
	encoded := AppendEncoded(nil, goldenTombstones)
	require.Equal(t, goldenEncoding, hex.EncodeToString(encoded))
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	clear(encoded)
	require.Equal(t, goldenTombstones, decoded)
}

func TestDecodeRefusesTruncationAndUnknownRules(t *testing.T) {
	encoded := AppendEncoded(nil, goldenTombstones[:1])
	for length := 1; length < len(encoded); length++ {
		_, err := Decode(encoded[:length])
		require.Error(t, err, "length %d", length)
	}
	encoded[0] = 2
	_, err := Decode(encoded)
	require.ErrorContains(t, err, "rule version 2 is not supported")
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendEncoded(nil, goldenTombstones))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := Decode(data); err == nil {
			require.Equal(t, string(data), string(AppendEncoded(nil, decoded)))
			require.LessOrEqual(t, new(Index).Insert(decoded).GetCount(), len(decoded))
		}
	})
}
