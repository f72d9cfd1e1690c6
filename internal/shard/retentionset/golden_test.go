package retentionset

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

// goldenBlock is a block of cluster version 5. The golden clusters run without TLS, so none of their policies has an author.
const goldenBlock = "02612f02613000a0b830460300800a00000000000000308279d4c9a4151f" + "02622f026230004071618c0600001400000000000000"

func TestGoldenBlockWithAnAuthor(t *testing.T) {
	data, err := hex.DecodeString(goldenBlock)
	require.NoError(t, err)
	decoded, err := ImportSegments([]*lsm.MetadataSegment{NewSegment(data)})
	require.NoError(t, err)
	var encoded []byte
	for _, expected := range []Policy{
		{Span: keyspan.FromPrefix([]byte("a/")), Keep: time.Hour, Timestamp: 10, AuthorHash: 0x1f15a4c9d4798230},
		{Span: keyspan.FromPrefix([]byte("b/")), Keep: 2 * time.Hour, Timestamp: 20},
	} {
		require.Equal(t, expected, decoded.FindNeighbors(expected.Span).Equal)
		encoded = appendPolicy(encoded, expected)
	}
	require.Equal(t, data, encoded)
}
