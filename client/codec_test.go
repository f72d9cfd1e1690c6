package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestFieldOfALaterReleaseDoesNotAccumulate(t *testing.T) {
	encoded := protowire.AppendVarint(protowire.AppendTag(nil, 100, protowire.VarintType), 1)
	var batch receivedBatch
	for range 10 {
		copy(batch.resizeBuffer(len(encoded)), encoded)
		require.NoError(t, batch.decodeBuffer())
	}
	require.Equal(t, len(encoded), batch.SizeVT())
}
