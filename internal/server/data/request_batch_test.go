package data

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func decodeBatch(encoded []byte) (*pb.RequestBatch, error) {
	batch := &pb.RequestBatch{}
	for {
		message, rest, err := cutRequest(encoded)
		if message == nil {
			return batch, err
		}
		request, err := decodeRequest(message)
		if err != nil {
			return nil, err
		}
		batch.Requests, encoded = append(batch.Requests, request), rest
	}
}

func FuzzRequestBatchEqualsTheGeneratedDecoding(f *testing.F) {
	mutations := []*pb.Mutation{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b"), Delete: true}, {Key: []byte("c")}}
	encoded, err := proto.Marshal(&pb.RequestBatch{Requests: []*pb.Request{
		{Write: &pb.WriteRequest{Id: &pb.RequestId{Sequence: 1}, Mutations: mutations}},
		{Write: &pb.WriteRequest{Id: &pb.RequestId{Sequence: 2}, Mutations: mutations[:1]}},
		{Write: &pb.WriteRequest{Id: &pb.RequestId{}}},
		{Write: &pb.WriteRequest{Mutations: mutations}},
		{Scan: &pb.ScanRequest{Span: &pb.Span{Start: []byte("a"), UnboundedEnd: true}, Limit: 5}},
		{Scan: &pb.ScanRequest{}},
		{Tag: 7, Get: &pb.GetRequest{Key: []byte("a")}},
		{},
	}})
	require.NoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)/2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected pb.RequestBatch
		actual, err := decodeBatch(encoded)
		if expected.UnmarshalVT(encoded) != nil {
			require.Error(t, err)
		} else if err == nil {
			require.True(t, proto.Equal(&pb.RequestBatch{Requests: expected.Requests}, actual))
		} else if proto.Unmarshal(encoded, &expected) == nil { // The generated decoder accepts some malformed unknown fields.
			t.Fatal("a valid batch was refused")
		}
	})
}

func TestManyRequestsAreDecodedInPartsAndAllAnswered(t *testing.T) {
	const requestCount = 3*maxDecodedRequestCount + 1
	idleServer, _ := startStreamServer(t, 1<<30, func(*pb.Request, func(*pb.Response)) {})
	encoded, err := newGetBatch(requestCount).MarshalVT()
	require.NoError(t, err)
	rest, err := (&clientStream{server: idleServer}).admitRequests(encoded, 0)
	require.NoError(t, err)
	undecoded, err := decodeBatch(rest)
	require.NoError(t, err)
	require.Len(t, undecoded.Requests, requestCount-maxDecodedRequestCount)

	_, client := startStreamServer(t, 1<<30, func(_ *pb.Request, respond func(*pb.Response)) { respond(&pb.Response{}) })
	stream, err := client.Stream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(newGetBatch(requestCount)))
	require.Equal(t, map[pb.ErrorCode]int{0: requestCount}, countCodes(receiveAll(t, stream)))
}
