package cli

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

const s3AccessKey, s3SecretKey, s3Bucket = "test-access-key", "test-secret-key", "backups"

// s3Server is a SeaweedFS process on loopback ports.
type s3Server struct {
	t                  *testing.T
	directory, address string
	arguments          []string
	process            *exec.Cmd
}

func startS3Server(t *testing.T) *s3Server {
	executable, _ := filepath.Abs("../../bin/seaweedfs/bin/weed")
	if _, err := os.Stat(executable); err != nil {
		t.Skip("SeaweedFS is not installed; run scripts/install-seaweedfs")
	}
	server := &s3Server{t: t, directory: t.TempDir(), arguments: append([]string{executable}, strings.Fields(
		"-logtostderr server -s3 -dir=. -ip=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 "+
			"-volume.max=32 -s3.port.iceberg=0 -filer.localSocket=filer.socket -s3.localSocket=s3.socket")...)}
	// An unstarted cluster reserves ports that no other test and no outgoing connection takes during a restart.
	reservation, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 8})
	require.NoError(t, err)
	for index, node := range reservation.Nodes {
		_, port, _ := net.SplitHostPort(node.Address)
		service, suffix := []string{"master", "volume", "filer", "s3"}[index/2], []string{".grpc", ""}[index%2]
		server.arguments, server.address = append(server.arguments, fmt.Sprintf("-%s.port%s=%s", service, suffix, port)), node.Address
	}
	t.Cleanup(func() {
		server.killProcess()
		require.NoError(t, reservation.Destroy())
	})
	server.startProcess()
	return server
}

// startProcess returns once the server stores objects.
func (server *s3Server) startProcess() {
	t := server.t
	server.process = exec.CommandContext(t.Context(), server.arguments[0], server.arguments[1:]...)
	server.process.Dir, server.process.Env = server.directory, []string{"AWS_ACCESS_KEY_ID=" + s3AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + s3SecretKey}
	require.NoError(t, server.process.Start())
	s3, err := minio.New(server.address, &minio.Options{Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, ""), Region: "us-east-1",
		MaxRetries: 1})
	require.NoError(t, err)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		_ = s3.MakeBucket(t.Context(), s3Bucket, minio.MakeBucketOptions{})
		if _, err = s3.PutObject(t.Context(), s3Bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err == nil {
			return
		}
		require.True(t, time.Now().Before(deadline), err)
	}
}

func (server *s3Server) killProcess() {
	_, _ = server.process.Process.Kill(), server.process.Wait()
}

// startFaultyProxy refuses some requests, and loses the responses of others. It calls onRequest first.
func (server *s3Server) startFaultyProxy(onRequest func(*http.Request)) (endpoint string) {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.address})
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		onRequest(request)
		switch count := requestCount.Add(1); {
		case count%11 == 0:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case count%7 == 0:
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			forwarder.ServeHTTP(writer, request)
		}
	}))
	server.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestS3RepositorySurvivesErrorsAndRestartsOfItsServer(t *testing.T) {
	t.Parallel()
	server, rowRequests := startS3Server(t), make(chan chan struct{})
	endpoint := server.startFaultyProxy(func(request *http.Request) {
		if isKilled := make(chan struct{}); strings.Contains(request.URL.Path, "-base/") {
			select {
			case rowRequests <- isKilled:
				<-isKilled
			default:
			}
		}
	})
	location, directory := "s3://"+s3Bucket+"/production?endpoint="+endpoint, t.TempDir()
	startCluster := func(name, secretKey string, nodeCount int) commandRunner {
		return newCommandRunner(t, localtest.StartCluster(t, local.Options{
			Directory: filepath.Join(directory, name), NodeCount: nodeCount, SplitKeys: [][]byte{[]byte("b/"), []byte("c/")},
			Settings: quickErasureSettings,
			ConfigureProcess: func(_ *local.Node, process *local.Process) {
				process.Environment = append(process.Environment, "AWS_ACCESS_KEY_ID="+s3AccessKey, "AWS_SECRET_ACCESS_KEY="+secretKey,
					"AWS_SESSION_TOKEN=")
			},
		}))
	}
	// runWithRestart kills the server at the first request for rows.
	runWithRestart := func(runner commandRunner, arguments ...string) {
		results := make(chan commandResult, 1)
		go func() { results <- runner.runWithInput("", arguments...) }()
		select {
		case isKilled := <-rowRequests:
			server.killProcess()
			close(isKilled)
		case result := <-results:
			t.Fatalf("the command has ended early: %+v", result)
		}
		server.startProcess()
		result := <-results
		require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	}
	source := startCluster("source", s3SecretKey, 3)
	for _, key := range []string{"a/1", "b/1", "c/1"} {
		source.requireExit(exitSuccess, "put", key, rand.Text())
	}
	runWithRestart(source, "backup", "create", location, "--timeout", "3m")
	source.requireExit(exitSuccess, "purge", "wait", source.runPurge("--prefix", "b/").PurgeID, "--timeout", "3m")
	source.requireExit(exitSuccess, "backup", "verify", location)

	target := startCluster("target", s3SecretKey, 1)
	require.Contains(t, target.requireExit(exitInvalidInput, "backup", "create", "s3://"+s3Bucket+"?endpoint="+endpoint).stderr,
		"not empty")
	requireInvalidLocation(target, "s3://missing?endpoint=http://"+server.address, "bucket does not exist")
	runWithRestart(target, "backup", "restore", location, "--take-over", "--fence-running-writer", "--yes", "--timeout", "3m")
	require.Equal(t, source.exportLines("--all"), target.exportLines("--all"))
	source.requireExit(exitCheckFailed, "purge", "wait", source.runPurge("--prefix", "a/").PurgeID, "--timeout", "3m")

	refusal := startCluster("stranger", "wrong-"+s3SecretKey, 1).requireExit(exitPermissionDenied, "backup", "list", location)
	require.NotContains(t, refusal.stderr, s3SecretKey)
	require.Empty(t, listFilesWith(t, directory, s3SecretKey))
	require.Empty(t, listFilesWith(t, directory, s3AccessKey))
}
