package server_test

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMain(m *testing.M) { localtest.RunMain(m, cli.Run) }

func dialNode(t *testing.T, node *local.Node) *grpc.ClientConn {
	connection, err := node.Dial()
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// waitForPage polls until the page has the expected status and matches expectedPattern, and returns it.
func waitForPage(t *testing.T, node *local.Node, path string, expectedStatus int, expectedPattern string) (page string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := http.Get("http://" + node.Address + path)
		require.NoError(collect, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		page = string(body)
		require.Equal(collect, expectedStatus, response.StatusCode, page)
		require.Regexp(collect, expectedPattern, page)
	}, time.Minute, 20*time.Millisecond)
	return page
}

func TestUnaryCallsOnAnyNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, SplitKeys: [][]byte{[]byte("m")}})
	ctx, everyKey := t.Context(), &pb.Span{UnboundedStart: true, UnboundedEnd: true}
	for _, node := range cluster.Nodes {
		client := pb.NewKeyValueClient(dialNode(t, node))
		written, err := client.Write(ctx, &pb.WriteRequest{Mutations: []*pb.Mutation{
			{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("n"), Value: []byte("2")}, {Key: []byte("z"), Value: []byte("3")}}})
		require.NoError(t, err)
		page, err := client.Scan(ctx, &pb.ScanRequest{Span: everyKey, Limit: 2})
		require.NoError(t, err)
		require.Len(t, page.Rows, 2)
		require.Equal(t, []any{"n", "2", written.CommitTimestamp}, []any{string(page.Rows[1].Key), string(page.Rows[1].Value), page.Rows[1].Timestamp})
		require.True(t, page.RemainingSpan.GetKeySpan().ContainsKey([]byte("z")))

		_, err = client.Write(ctx, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("a")}}, Precondition: &pb.Precondition{Key: []byte("a"), IfAbsent: true}})
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.Equal(t, written.CommitTimestamp, status.Convert(err).Details()[0].(*pb.Error).Timestamp)
		_, err = client.Write(ctx, &pb.WriteRequest{RangeDeletes: []*pb.Span{{}}, Cutoff: written.CommitTimestamp})
		require.Equal(t, codes.InvalidArgument, status.Code(err))

		spans := []*pb.Span{{Start: []byte("a"), End: []byte("o")}}
		cutoff, err := client.GetTimestamp(ctx, &pb.GetTimestampRequest{Spans: spans, CutoffTimeoutNanoseconds: uint64(time.Minute)})
		require.NoError(t, err)
		purged, err := client.Write(ctx, &pb.WriteRequest{RangeDeletes: spans, Cutoff: cutoff.Timestamp})
		require.NoError(t, err)
		require.GreaterOrEqual(t, purged.Cutoff, written.CommitTimestamp)
		absent, err := client.Get(ctx, &pb.GetRequest{Key: []byte("n")})
		require.NoError(t, err)
		require.Nil(t, absent.Row)
	}

	reflection, err := grpc_reflection_v1.NewServerReflectionClient(dialNode(t, cluster.Nodes[0])).ServerReflectionInfo(ctx)
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tidemark.v1.KeyValue"}}))
	reflected, err := reflection.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, reflected.GetFileDescriptorResponse().GetFileDescriptorProto())
}

func TestHealthAndMetricsFollowTheNode(t *testing.T) {
	t.Parallel()
	repositoryDirectory := t.TempDir()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 3, MemoryBytes: 768 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	node := cluster.Nodes[0]
	checkHealth := func() (grpc_health_v1.HealthCheckResponse_ServingStatus, codes.Code) {
		response, err := grpc_health_v1.NewHealthClient(dialNode(t, node)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return response.GetStatus(), status.Code(err)
	}

	require.NoError(t, cluster.StartProcess(node))
	waitForPage(t, node, "/livez", http.StatusOK, "ok")
	waitForPage(t, node, "/readyz", http.StatusServiceUnavailable, "waiting for "+cluster.Nodes[1].Address)
	_, code := checkHealth()
	require.Equal(t, codes.Unavailable, code)

	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	waitForPage(t, node, "/readyz", http.StatusOK, "ok")
	waitForPage(t, node, "/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
	serving, _ := checkHealth()
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, serving)
	client := pb.NewKeyValueClient(dialNode(t, node))
	_, err = client.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: []byte("confidential")}}})
	require.NoError(t, err)
	_, err = client.Get(t.Context(), &pb.GetRequest{})
	require.Error(t, err)
	metrics := waitForPage(t, node, "/metrics", http.StatusOK, "tidemark_erasure_lag_seconds")
	require.Contains(t, metrics, `tidemark_request_duration_seconds_count{operation="write"} 1`+"\n")
	require.Contains(t, metrics, `tidemark_request_errors_total{code="invalid_argument",operation="get"} 1`+"\n")
	var output strings.Builder
	backupArguments := []string{"backup", "create", "file://" + repositoryDirectory, "--endpoints", node.Address}
	require.Zero(t, cli.Run(backupArguments, strings.NewReader(""), &output, &output), &output)
	metrics = waitForPage(t, node, "/metrics", http.StatusOK, "tidemark_backup_age_seconds")
	for _, path := range []string{"../../packaging/alerts.yaml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`tidemark_\w+[a-z]\b`).FindAllString(string(content), -1) {
			if strings.HasPrefix(name, "tidemark_certificate") {
				continue // Only a node with TLS has it.
			}
			require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, metrics, "%s names a metric that does not exist", path)
		}
	}

	require.NoError(t, cluster.Nodes[1].Kill())
	require.NoError(t, cluster.Nodes[2].Kill())
	waitForPage(t, node, "/metrics", http.StatusOK, `(?m)^tidemark_leaderless_replicas 2$`)
	require.NoError(t, node.Kill())
	require.NoError(t, cluster.StartProcess(node))
	waitForPage(t, node, "/readyz", http.StatusServiceUnavailable, "has not caught up")
	serving, _ = checkHealth()
	require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, serving)
	log, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "confidential")
}

func TestAlertRules(t *testing.T) {
	rules, err := os.ReadFile("../../packaging/alerts.yaml")
	require.NoError(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	require.NoError(t, err)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.True(t, strings.Contains(string(runbook), "## "+alert[1]+"\n"), "the runbook has no section for %s", alert[1])
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed (Debian package prometheus), so the rules were not evaluated")
	}
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../../packaging/alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, string(output))
}
