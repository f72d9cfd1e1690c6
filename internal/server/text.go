package server

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// keyValueMethodPrefix begins the names of the data methods, whose requests validate their own text without reflection.
var keyValueMethodPrefix = "/" + pb.KeyValue_ServiceDesc.ServiceName + "/"

// handleWithValidText refuses a request with a string that is not UTF-8. It repairs such strings in the
// response, because older releases stored them.
func handleWithValidText(ctx context.Context, request any, method string, handle grpc.UnaryHandler) (any, error) {
	if strings.HasPrefix(method, keyValueMethodPrefix) {
		return handle(ctx, request)
	}
	if message, isMessage := request.(proto.Message); isMessage {
		if failure := pb.ValidateStrings(message); failure != nil {
			return nil, failure
		}
	}
	response, err := handle(ctx, request)
	if message, isMessage := response.(proto.Message); isMessage && err == nil {
		return pb.RepairStrings(message), nil
	}
	return response, err
}
