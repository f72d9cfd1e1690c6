package cli

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/security"
)

// secureCluster has the users admin, app, scraper and guest.
type secureCluster struct {
	*local.Cluster
	commandRunner
	certsDirectory string
}

func startSecureCluster(t *testing.T) secureCluster {
	return startSecureClusterWithOptions(t, local.Options{SplitKeys: [][]byte{[]byte("chat/m")}})
}

func startSecureClusterWithOptions(t *testing.T, options local.Options) secureCluster {
	directory := filepath.Join(t.TempDir(), "certs")
	offline := commandRunner{t, []string{"--certs-dir", directory}}
	offline.requireExit(exitSuccess, "cert", "create-ca")
	offline.requireExit(exitSuccess, "cert", "create-node", "127.0.0.1")
	for _, user := range []string{"admin", "app", "scraper", "guest"} {
		offline.requireExit(exitSuccess, "cert", "create-client", user)
	}
	options.CertsDirectory = directory
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	runner.globalArguments = append(runner.globalArguments, offline.globalArguments...)
	return secureCluster{cluster, runner, directory}
}

func (cluster secureCluster) loadConfig(user string) *tls.Config {
	config, err := security.LoadClientConfig(cluster.certsDirectory, user)
	require.NoError(cluster.t, err)
	return config
}

func (cluster secureCluster) getPage(user string, node *local.Node, path string) *http.Response {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: cluster.loadConfig(user), DisableKeepAlives: true}}
	response, err := client.Get(node.GetURL() + path)
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, response.Body.Close())
	return response
}

// waitForRoles returns once every node enforces the earlier changes, which precede this one.
func (cluster secureCluster) waitForRoles(action string, expectedStatus int) {
	cluster.requireExit(exitSuccess, "role", action, "monitor", "scraper")
	for _, node := range cluster.Nodes {
		require.Eventually(cluster.t, func() bool { return cluster.getPage("scraper", node, "metrics").StatusCode == expectedStatus },
			30*time.Second, 20*time.Millisecond)
	}
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "range-delete", "--start", "chat/a", "--end", "chat/b")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.requireExit(exitInvalidInput, "role", "assign", "misspelled", "app")
	cluster.requireExit(exitInvalidInput, "role", "grant", "chat", "execute", "--all")
	cluster.waitForRoles("assign", http.StatusOK)
	require.Contains(t, cluster.requireExit(exitSuccess, "role", "list").stdout, "range-delete")

	for _, test := range []struct {
		user         string
		expectedCode int
		arguments    []string
	}{
		{"app", exitSuccess, []string{"put", "chat/a1", "value"}},
		{"app", exitSuccess, []string{"put", "chat/z1", "value"}},
		{"app", exitSuccess, []string{"scan", "--prefix", "chat/"}},
		{"app", exitSuccess, []string{"delete-range", "--start", "chat/a", "--end", "chat/b", "--yes"}},
		{"app", exitPermissionDenied, []string{"delete-range", "--prefix", "chat/", "--yes"}},
		{"app", exitSuccess, []string{"get", "chat/z1"}},
		{"app", exitPermissionDenied, []string{"put", "other", "value"}},
		{"app", exitPermissionDenied, []string{"scan", "--all"}},
		{"app", exitPermissionDenied, []string{"status"}},
		{"app", exitPermissionDenied, []string{"role", "assign", "admin", "app"}},
		{"scraper", exitSuccess, []string{"status"}},
		{"scraper", exitPermissionDenied, []string{"get", "chat/z1"}},
		{"scraper", exitPermissionDenied, []string{"verify"}},
		{"guest", exitPermissionDenied, []string{"get", "chat/z1"}},
		{"admin", exitSuccess, []string{"verify"}},
	} {
		cluster.requireExit(test.expectedCode, append(test.arguments, "--user", test.user)...)
	}
	require.Contains(t, newCommandRunner(t, cluster.Cluster).requireExit(exitUnavailable, "status", "--timeout=1s").stderr, "--certs-dir")

	node := cluster.Nodes[0]
	require.Equal(t, http.StatusOK, cluster.getPage("guest", node, "livez").StatusCode)
	require.Equal(t, http.StatusForbidden, cluster.getPage("app", node, "metrics").StatusCode)
	require.Equal(t, http.StatusForbidden, cluster.getPage("scraper", node, "debug/pprof/").StatusCode)
	require.Equal(t, http.StatusOK, cluster.getPage("admin", node, "debug/pprof/").StatusCode)

	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig("admin"))))
	require.NoError(t, err)
	_, err = pb.NewFormationClient(connection).Probe(t.Context(), &pb.ProbeRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.NoError(t, connection.Close())

	cluster.requireExit(exitSuccess, "role", "revoke", "chat", "read", "--prefix", "chat/z")
	cluster.waitForRoles("unassign", http.StatusForbidden)
	cluster.requireExit(exitPermissionDenied, "get", "chat/z1", "--user", "app")

	cluster.requireExit(exitInvalidInput, "cert", "create-node", "127.0.0.1")
	cluster.requireExit(exitSuccess, "cert", "create-node", "127.0.0.1", "renewed.test", "--overwrite")
	require.Eventually(t, func() bool { return len(cluster.getPage("guest", node, "livez").TLS.PeerCertificates[0].DNSNames) == 1 },
		30*time.Second, 50*time.Millisecond)
}

func TestNonLoopbackListenerNeedsTLSOrInsecure(t *testing.T) {
	result := commandRunner{t: t}.runWithInput("", "start", "--data-dir", t.TempDir(), "--listen=0.0.0.0:0", "--advertise=127.0.0.1:1", "--join=127.0.0.1:1")
	require.NotEqual(t, exitSuccess, result.exitCode)
	require.Contains(t, result.stderr, "--insecure")
}

func TestSlowLogNamesTheUserAndTheRequest(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1, Settings: []string{"--slow-request-threshold=1ns"}})
	connection, err := grpc.NewClient(cluster.Nodes[0].Address, grpc.WithTransportCredentials(credentials.NewTLS(cluster.loadConfig("admin"))))
	require.NoError(t, err)
	defer connection.Close()
	// waitUntilLogged outlasts the log's rate limit.
	waitUntilLogged := func(pattern string, sendRequest func()) {
		require.Eventually(t, func() bool {
			sendRequest()
			log, _ := os.ReadFile(cluster.Nodes[0].LogPath)
			return regexp.MustCompile(pattern).Match(log)
		}, time.Minute, 100*time.Millisecond, pattern)
	}
	waitUntilLogged(`operation=write .* user=admin request_id=[0-9a-f]{16}-1\b`, func() { cluster.requireExit(exitSuccess, "put", "key", "value") })
	id := &pb.RequestId{ClientId: 0xabc, Sequence: 7, Timestamp: uint64(time.Now().UnixNano())}
	for _, operation := range []string{"write", "forwarded_write"} {
		waitUntilLogged("operation="+operation+" .* user=admin request_id=0000000000000abc-7", func() {
			_, _ = pb.NewKeyValueClient(connection).Write(t.Context(), &pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: []byte("key")}}})
		})
	}
}
