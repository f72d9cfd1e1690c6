package client

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestCompressedRowsAreDecodedUnlessMalformedOrTooLarge(t *testing.T) {
	expected := bytes.Repeat([]byte("row"), 1000)
	block := snappy.Encode(nil, expected)
	page := &pb.ScanPage{CompressedRows: block}
	_, err := decompressRows(page)
	require.NoError(t, err)
	require.Equal(t, expected, page.EncodedRows)
	for _, invalid := range [][]byte{{0xff}, block[:len(block)-1], snappy.Encode(nil, make([]byte, pb.MaxPageBytes+1))} {
		_, err := decompressRows(&pb.ScanPage{CompressedRows: invalid})
		require.ErrorContains(t, err, "decompress a scan page")
	}
}
