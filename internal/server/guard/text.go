package guard

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// HandleWithValidText refuses a request with a string that is not UTF-8. It repairs such strings in the
// response, because older releases stored them.
func HandleWithValidText(ctx context.Context, request any, guard Method, handle grpc.UnaryHandler) (any, error) {
	if guard.ValidatesOwnText {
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
