package data

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func TestEncodedBatchEqualsTheGeneratedEncoding(t *testing.T) {
	newPage := func(size int) *pb.Response {
		return &pb.Response{Scan: &pb.ScanPage{
			EncodedRows: bytes.Repeat([]byte{byte(size)}, size), ReadTimestamp: 7, RowCount: 3, RemainingSpan: &pb.Span{Start: []byte("a"), End: []byte("b")},
		}}
	}
	for _, responses := range [][]*pb.Response{
		{newPage(guard.MinReferencedBytes), newPage(0), {Write: &pb.WriteResponse{CommitTimestamp: 5}}, newPage(guard.MinReferencedBytes - 1), newPage(1<<20 + 1)},
		{{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "full")}, {Get: &pb.GetResponse{ReadTimestamp: 9, Row: &pb.Row{Key: []byte("k"), Value: make([]byte, 1<<20), Timestamp: 8}}}, newPage(5000)},
		{{Get: &pb.GetResponse{}}},
	} {
		expected, actual := &pb.ResponseBatch{}, &pb.ResponseBatch{}
		batch := newResponseBatch()
		for index, response := range responses {
			tagged := proto.CloneOf(response)
			tagged.Tag = uint64(index) << 40
			expected.Responses = append(expected.Responses, tagged)
			batch.addResponse(tagged.Tag, response, false)
		}
		message := bytes.Join(batch.appendMessage(nil), nil)
		batch.recycle()
		require.Equal(t, framed.AppendLength(nil, len(message)-framed.HeaderBytes), message[:framed.HeaderBytes])
		require.NoError(t, proto.Unmarshal(message[framed.HeaderBytes:], actual))
		require.True(t, proto.Equal(expected, actual))
	}
}

func TestOnlyADirectScanGetsCompressedRowsAndThenNoOthers(t *testing.T) {
	_, connect := startFramedServer(t, 1<<30, false, func(request *pb.Request, respond func(*pb.Response)) {
		page := &pb.ScanPage{EncodedRows: []byte("rows"), RowCount: 1}
		if request.Scan.AcceptsCompression {
			page.CompressedRows = []byte("block")
		}
		respond(&pb.Response{Scan: page})
	})
	connection := connect()
	for isDirect, expected := range map[bool][2]string{false: {"rows", ""}, true: {"", "block"}} {
		batch := newScanBatch(1)
		batch.Requests[0].Direct, batch.Requests[0].Scan.AcceptsCompression = isDirect, true
		require.NoError(t, sendBatch(connection, batch))
		page := receiveResponses(t, connection, 1)[0].Scan
		require.Equal(t, expected, [2]string{string(page.EncodedRows), string(page.CompressedRows)})
		require.EqualValues(t, 1, page.RowCount)
	}
}
