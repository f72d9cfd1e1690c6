package benchmarks

import (
	"crypto/tls"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/workload"
)

// shardCount shards hold the keys that begin with "0/" to "9/".
const shardCount = 10

var (
	usesTLS  = flag.Bool("tls", false, "use mutual TLS between all processes")
	basePort = flag.Int("base-port", 0, "the first node's port, for profiling (default: free ports)")
)

func TestMain(m *testing.M) { localtest.RunMain(m, runCommand) }

// testCluster is a running cluster with each of its interfaces.
type testCluster struct {
	client      *client.Client
	database    *workload.ClusterDatabase
	callers     map[string]caller
	connections []*grpc.ClientConn
	// routes are those at the last refreshRoutes.
	routes *routing.Cache
}

func createCertificates(b *testing.B) (directory string, config *tls.Config) {
	directory = b.TempDir()
	issue := func(output security.KeyPair) security.IssueOptions {
		return security.IssueOptions{Authority: security.GetAuthorityFiles(directory), Output: output, Lifetime: 24 * time.Hour}
	}
	_, err := security.CreateAuthority(issue(security.GetAuthorityFiles(directory)))
	require.NoError(b, err)
	_, err = security.CreateNodeCertificate(issue(security.GetNodeFiles(directory)), []string{"127.0.0.1"})
	require.NoError(b, err)
	_, err = security.CreateClientCertificate(issue(security.GetClientFiles(directory, security.AdminUser)), security.AdminUser)
	require.NoError(b, err)
	config, err = security.LoadClientConfig(directory, security.AdminUser)
	require.NoError(b, err)
	return directory, config
}

// startCluster also splits at extraSplitKeys, which are sorted and above "9/".
func startCluster(b *testing.B, extraSplitKeys ...[]byte) *testCluster {
	options := local.Options{BasePort: *basePort, MemoryBytes: 10 << 30, Settings: []string{"--history=10s"}}
	for shard := 1; shard < shardCount; shard++ {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "%d/", shard))
	}
	options.SplitKeys = append(options.SplitKeys, extraSplitKeys...)
	var tlsConfig *tls.Config
	if *usesTLS {
		options.CertsDirectory, tlsConfig = createCertificates(b)
	}
	processes := localtest.StartCluster(b, options)
	goClient, err := client.Dial(b.Context(), client.Options{Endpoints: processes.GetEndpoints(), TLS: tlsConfig})
	require.NoError(b, err)
	b.Cleanup(func() { _ = goClient.Close() })
	cluster := &testCluster{client: goClient, routes: routing.NewCache()}
	stubs := map[identity.NodeID]pb.KeyValueClient{}
	for _, node := range processes.Nodes {
		connection, err := node.Dial()
		require.NoError(b, err)
		b.Cleanup(func() { _ = connection.Close() })
		cluster.connections = append(cluster.connections, connection)
		stubs[node.ID], cluster.database = pb.NewKeyValueClient(connection), workload.NewClusterDatabase(goClient, connection)
	}
	findLeader := func(key []byte) identity.NodeID {
		return identity.NodeID(max(cluster.routes.Find(key).LeaderNodeId, 1))
	}
	cluster.callers = map[string]caller{
		"go":        goCaller{goClient},
		"unary":     unaryCaller{func(key []byte) pb.KeyValueClient { return stubs[findLeader(key)] }},
		"forwarded": unaryCaller{func(key []byte) pb.KeyValueClient { return stubs[findLeader(key)%local.DefaultNodeCount+1] }},
		"cli":       commandCaller{[]string{"--endpoints=" + strings.Join(processes.GetEndpoints(), ","), "--certs-dir=" + options.CertsDirectory}},
	}
	return cluster
}

func (cluster *testCluster) refreshRoutes(b *testing.B) {
	response, err := cluster.client.GetRoutes(b.Context())
	require.NoError(b, err)
	cluster.routes.UpdateAll(response.Routes)
}
