package cli

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// startDelayingProxy forwards each connection to target once delay has passed.
func startDelayingProxy(t *testing.T, target string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			time.AfterFunc(delay, func() {
				defer caller.Close()
				if node, err := net.Dial("tcp", target); err == nil {
					go func() {
						defer node.Close()
						_, _ = caller.(*net.TCPConn).WriteTo(node)
					}()
					_, _ = node.(*net.TCPConn).WriteTo(caller)
				}
			})
		}
	}()
	return listener.Addr().String()
}

func TestCutoffTimeoutOfACommandIncludesConnecting(t *testing.T) {
	t.Parallel()
	const cutoffTimeout = 2 * time.Second
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	direct := newCommandRunner(t, cluster)
	direct.requireExit(exitSuccess, "put", "a/1", "kept")
	endpoint := startDelayingProxy(t, cluster.Nodes[0].Address, cutoffTimeout+time.Millisecond)
	distant := commandRunner{t, []string{"--endpoints", endpoint, "--cutoff-timeout", cutoffTimeout.String(), "--timeout", "1m"}}
	expectedCodes := map[string]int{
		"delete-range --prefix a/ --yes": exitCutoffTimeout, "delete-range --prefix a/ --yes --name first": exitCutoffTimeout,
		"batch -": exitCutoffTimeout, "batch - --name second": exitCutoffTimeout,
		"delete-range --prefix a/ --dry-run": exitSuccess,
	}
	var results sync.Map
	var commands sync.WaitGroup
	for command := range expectedCodes {
		commands.Go(func() {
			results.Store(command, distant.runWithInput(`{"op": "delete_range", "prefix": "a/"}`, strings.Fields(command)...))
		})
	}
	commands.Wait()
	for command, stored := range results.Range {
		result := stored.(commandResult)
		require.Equal(t, expectedCodes[command.(string)], result.exitCode, "%s: %s", command, result.stderr)
		require.Equal(t, result.exitCode == exitCutoffTimeout, strings.Contains(result.stderr, "--cutoff-timeout"), command)
	}
	require.Equal(t, []string{"a/1=kept"}, direct.readRows("scan", "--prefix", "a/"))
}

// cutoffEndpoint answers every call for routes and cutoffs, unless it is silent.
type cutoffEndpoint struct {
	pb.UnimplementedKeyValueServer
	isSilent bool
}

func (endpoint cutoffEndpoint) GetRoutes(ctx context.Context, _ *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	if endpoint.isSilent {
		<-ctx.Done()
	}
	return &pb.GetRoutesResponse{NodeId: 1, ClusterId: 7, ApiVersion: pb.APIVersion}, ctx.Err()
}

func (cutoffEndpoint) GetTimestamp(context.Context, *pb.GetTimestampRequest) (*pb.GetTimestampResponse, error) {
	return &pb.GetTimestampResponse{Timestamp: 42}, nil
}

func TestSilentEndpointsCostNoCutoffTimeout(t *testing.T) {
	t.Parallel()
	app := &app{timeout: time.Minute, cutoffTimeout: time.Minute}
	for _, isSilent := range []bool{true, true, true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKeyValueServer(server, cutoffEndpoint{isSilent: isSilent})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		app.endpoints = append(app.endpoints, listener.Addr().String())
	}
	cutoff, err := app.fixDefaultCutoff(t.Context(), []*pb.Span{{Start: []byte("a"), End: []byte("b")}}, time.Now())
	for _, cleanup := range app.cleanups {
		cleanup()
	}
	require.NoError(t, err)
	require.EqualValues(t, 42, cutoff)
}

func TestRerunOfANamedBatchNeedsNoCutoff(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	const input = `{"op": "delete_range", "prefix": "a/"}` + "\n" + `{"op": "put", "key": "b", "value": "1"}`
	require.Equal(t, exitSuccess, runner.runWithInput(input, "batch", "-", "--name", "job").exitCode)
	rerun := runner.runWithInput(input, "batch", "-", "--name", "job", "--cutoff-timeout", "1ns")
	require.Contains(t, rerun.stdout, "Already run:", rerun.stderr)
}
