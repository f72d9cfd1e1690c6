package cli

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestChangeThatWasSentAndNotRefusedHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for code, expected := range map[codes.Code]int{
		codes.Unavailable: exitOutcomeUnknown, codes.DeadlineExceeded: exitOutcomeUnknown, codes.Canceled: exitOutcomeUnknown,
		codes.PermissionDenied: exitPermissionDenied,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.MethodFromServerStream(stream); pb.IsReadOnlyMethod(method) {
				return stream.SendMsg(&pb.Fence{}) // An empty answer to any read.
			}
			return status.Error(code, "injected")
		}))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		runner := commandRunner{t, []string{"--endpoints", listener.Addr().String()}}
		for _, command := range []string{
			"hold create --prefix a/ --name case", "hold release case", "purge settings --max-shards 3",
		} {
			runner.requireExit(expected, strings.Fields(command)...)
		}
	}
}
