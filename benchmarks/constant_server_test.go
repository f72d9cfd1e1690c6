package benchmarks

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
)

const constantServerCommand = "constant-server"

type constantService struct {
	pb.UnimplementedKeyValueServer
	response *pb.GetResponse
}

func (service constantService) Get(context.Context, *pb.GetRequest) (*pb.GetResponse, error) {
	return service.response, nil
}

// runCommand is cli.Run with one more command, which serves a constant on the inherited listener.
func runCommand(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	if arguments[0] != constantServerCommand {
		return cli.Run(arguments, stdin, stdout, stderr)
	}
	server := grpc.NewServer(grpc.NumStreamWorkers(256), grpc.WriteBufferSize(256<<10),
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(16<<20))
	row := &pb.Row{Key: make([]byte, 14), Value: make([]byte, 200)}
	pb.RegisterKeyValueServer(server, constantService{response: &pb.GetResponse{Row: row}})
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err == nil {
		err = server.Serve(listener)
	}
	fmt.Fprintln(stderr, err)
	return 1
}

func startConstantServer(b *testing.B) (pb.KeyValueClient, procfs.Proc) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(b, err)
	defer listener.Close()
	file, err := listener.File()
	require.NoError(b, err)
	defer file.Close()
	command := exec.CommandContext(b.Context(), os.Args[0], constantServerCommand)
	// Like a node, it has a share of the cores and collects garbage rarely.
	coreCount := max(2, runtime.GOMAXPROCS(0)/local.DefaultNodeCount)
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", coreCount), "GOGC=1600"}, os.Environ()...)
	command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	process, err := procfs.NewProc(command.Process.Pid)
	require.NoError(b, err)
	return pb.NewKeyValueClient(connection), process
}

// BenchmarkConstantServer is the lower bound of a unary get: five gRPC servers that return a constant row.
func BenchmarkConstantServer(b *testing.B) {
	var stubs [local.DefaultNodeCount]pb.KeyValueClient
	var processes [local.DefaultNodeCount]procfs.Proc
	for index := range stubs {
		stubs[index], processes[index] = startConstantServer(b)
	}
	getCPUTime := func(context.Context) (total time.Duration, _ error) {
		for _, process := range processes {
			status, err := process.Stat()
			if err != nil {
				return 0, err
			}
			total += time.Duration(status.CPUTime() * float64(time.Second))
		}
		return total, nil
	}
	unary := unaryCaller{func(key []byte) pb.KeyValueClient { return stubs[int(key[0])%len(stubs)] }}
	get := operations[0]
	for _, concurrency := range []int{1, get.concurrency} {
		b.Run(fmt.Sprintf("%s/unary/callers=%d", get.name, concurrency), func(b *testing.B) {
			measureCalls(b, concurrency, getCPUTime, func(ctx context.Context) error { return get.run(ctx, unary) })
		})
	}
}
