package main

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// sendRequest makes one attempt on target: by a unary method, or on either stream if request is direct.
func sendRequest(target *node, request *pb.Request, timeout time.Duration) (response *pb.Response, page *pb.ScanResponse, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	service, response := pb.NewKeyValueClient(target.connection), &pb.Response{}
	switch {
	case request.Direct:
		return sendOnStream(ctx, target, request)
	case request.Write != nil:
		response.Write, err = service.Write(ctx, request.Write)
	case request.Get != nil:
		response.Get, err = service.Get(ctx, request.Get)
	case request.Scan != nil:
		page, err = service.Scan(ctx, request.Scan)
	default:
		response.GetTimestamp, err = service.GetTimestamp(ctx, request.GetTimestamp)
	}
	return response, page, err
}

func sendOnStreamWithTimeout(target *node, request *pb.Request) (*pb.Response, *pb.ScanResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*attemptTimeout)
	defer cancel()
	return sendOnStream(ctx, target, request)
}

func sendOnStream(ctx context.Context, target *node, request *pb.Request) (*pb.Response, *pb.ScanResponse, error) {
	exchangeBatch := exchangeOnGRPCStream
	if rand.IntN(2) == 0 {
		exchangeBatch = exchangeOnClientStream
	}
	batch, err := exchangeBatch(ctx, target, &pb.RequestBatch{Requests: []*pb.Request{request}})
	if err != nil {
		return nil, nil, err
	}
	response, page := batch.Responses[0], &pb.ScanResponse{}
	if response.Error != nil {
		return nil, nil, response.Error
	}
	err = proto.Unmarshal(response.GetScan().GetEncodedRows(), page)
	page.ReadTimestamp, page.RemainingSpan = response.GetScan().GetReadTimestamp(), response.GetScan().GetRemainingSpan()
	return response, page, err
}

func exchangeOnGRPCStream(ctx context.Context, target *node, requests *pb.RequestBatch) (*pb.ResponseBatch, error) {
	stream, err := pb.NewKeyValueClient(target.connection).Stream(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(requests) // Recv returns the stream's error.
	return stream.Recv()
}

// exchangeOnClientStream follows docs/internals/formats/client-stream.md. A connection is reused after a success.
func exchangeOnClientStream(ctx context.Context, target *node, requests *pb.RequestBatch) (_ *pb.ResponseBatch, err error) {
	var connection net.Conn
	var prefix []byte
	select {
	case connection = <-target.idleConnections:
	default:
		if connection, err = new(net.Dialer).DialContext(ctx, "tcp", target.address); err != nil {
			return nil, err
		}
		prefix = []byte("TMS1")
	}
	encoded, err := proto.Marshal(requests)
	requireNoError(err)
	deadline, _ := ctx.Deadline()
	_ = connection.SetDeadline(deadline) // The calls below report a closed connection.
	_, err = connection.Write(append(binary.BigEndian.AppendUint32(prefix, uint32(len(encoded))), encoded...))
	if refusal := new(pb.Error); err == nil && prefix != nil {
		if err = readMessage(connection, refusal); err == nil && refusal.Code != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
			err = refusal
		}
	}
	responses := new(pb.ResponseBatch)
	if err == nil {
		err = readMessage(connection, responses)
	}
	if err == nil {
		select {
		case target.idleConnections <- connection:
			return responses, nil
		default:
		}
	}
	_ = connection.Close()
	return responses, err
}

func readMessage(reader io.Reader, message proto.Message) error {
	var length uint32
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return err
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}
