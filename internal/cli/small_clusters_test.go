package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// listArchivedRows returns the 100 rows of an upgrade archive, without those whose first digit is one of purgedDigits.
func listArchivedRows(purgedDigits ...int) (rows []string) {
	for index := range 100 {
		if !slices.Contains(purgedDigits, index/10) {
			rows = append(rows, fmt.Sprintf("row/%02d=value %[1]d", index))
		}
	}
	return rows
}

func readDirectoryFiles(t *testing.T, directory string) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// waitForVoterCounts returns the number of voters of each shard, once all replicas are verified voters.
func waitForVoterCounts(t *testing.T, cluster *local.Cluster) map[uint64]int {
	connection, err := cluster.Nodes[0].Dial()
	require.NoError(t, err)
	defer connection.Close()
	voterCounts := map[uint64]int{}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := pb.NewAdminClient(connection).GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{IncludeHealthyShards: true})
		require.NoError(collect, err)
		for _, shard := range append(status.Shards, status.Directory) {
			require.Empty(collect, shard.Explanation)
			require.Len(collect, shard.Route.Shard.Replicas, shard.Route.Shard.CountVoters())
			voterCounts[shard.Route.Shard.Id] = shard.Route.Shard.CountVoters()
		}
	}, 2*time.Minute, 50*time.Millisecond)
	return voterCounts
}

func TestSmallGoldenClustersOpenAfterAConfirmation(t *testing.T) {
	t.Parallel()
	for name, expectedCounts := range map[string][]int{
		"voters-1": {1}, "voters-2": {2}, "voters-3": {3}, "voters-4": {4}, "unstarted-growth": {1},
		"unfinished-growth": {1, 2, 4}, // It has 30 learners, and two joint configurations of three and four voters.
	} {
		t.Run(name, func(t *testing.T) {
			options := unpackUpgradeArchive(t, name)
			cluster, err := local.Open(options)
			require.NoError(t, err)
			for _, node := range cluster.Nodes {
				expected := readDirectoryFiles(t, node.DataDirectory)
				require.ErrorContains(t, cluster.StartNodes(newUpgradeContext(t), node), identity.ConfirmationFileName)
				require.Equal(t, expected, readDirectoryFiles(t, node.DataDirectory), "the refusal modified a file")
			}

			options.ConfirmsReplicas = true
			cluster = localtest.StartCluster(t, options)
			runner := newCommandRunner(t, cluster)
			require.Equal(t, listArchivedRows(4), runner.readRows("scan", "--prefix", "row/"))
			runner.requireExit(exitSuccess, "purge", "status", "first-purge")
			voterCounts := waitForVoterCounts(t, cluster)
			require.Equal(t, expectedCounts, slices.Compact(slices.Sorted(maps.Values(voterCounts))))
			if len(expectedCounts) > 1 {
				require.Contains(t, runner.requireExit(exitSuccess, "status").stdout, "upgraded while it grew")
			}
			runner.requireExit(exitSuccess, "delete-range", "--start", "row/5", "--end", "row/6", "--yes")
			runner.requireExit(exitSuccess, "verify")

			require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
			require.NoFileExists(t, filepath.Join(cluster.Nodes[0].DataDirectory, identity.ConfirmationFileName))
			require.NoError(t, cluster.StartNodes(newUpgradeContext(t), cluster.Nodes...))
			require.Equal(t, listArchivedRows(4, 5), runner.readRows("scan", "--prefix", "row/"))
			require.Equal(t, voterCounts, waitForVoterCounts(t, cluster))
		})
	}
}

// The cluster grew from one voter to five, and needs no confirmation.
func TestBackupsFromBeforeAGrowthDoNotStart(t *testing.T) {
	t.Parallel()
	options := unpackUpgradeArchive(t, "grown")
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	require.Equal(t, listArchivedRows(4, 7), runner.readRows("scan", "--prefix", "row/"))
	require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))

	for voterCount := 1; voterCount <= 3; voterCount++ {
		for _, node := range cluster.Nodes[:voterCount] {
			backup := filepath.Join(options.Directory, "backups", fmt.Sprint("voters-", voterCount), filepath.Base(node.DataDirectory))
			current := node.DataDirectory + ".current"
			require.NoError(t, errors.Join(os.Rename(node.DataDirectory, current), os.Rename(backup, node.DataDirectory)))
			require.ErrorContains(t, cluster.StartNodes(newUpgradeContext(t), node), "If the cluster has grown since, empty the directory")

			// Only the volumes of the tables and the log are restored.
			identityPath := filepath.Join(node.DataDirectory, "IDENTITY")
			require.NoError(t, errors.Join(os.Remove(identityPath), os.Link(filepath.Join(current, "IDENTITY"), identityPath)))
			require.ErrorContains(t, cluster.StartNodes(newUpgradeContext(t), node), "below the replication factor 5")
			require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(current, node.DataDirectory), cluster.RemoveWitnesses()))
		}
	}
	require.NoError(t, cluster.StartNodes(newUpgradeContext(t), cluster.Nodes...))
	require.Equal(t, listArchivedRows(4, 7), runner.readRows("scan", "--prefix", "row/"))
}

func TestUpgradedPairAdmitsAThirdNodeThroughItsFollower(t *testing.T) {
	t.Parallel()
	options := unpackUpgradeArchive(t, "voters-2")
	var followerAddress string
	options.ConfirmsReplicas, options.ConfigureProcess = true, func(_ *local.Node, process *local.Process) {
		if followerAddress != "" {
			index := slices.IndexFunc(process.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
			process.Arguments[index] = "--join=" + followerAddress
		}
	}
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	runUntilAccepted := func(arguments ...string) { // These are refused until the directory has a report from every node.
		require.Eventually(t, func() bool { return runner.runWithInput("", arguments...).exitCode == exitSuccess },
			3*time.Minute, 100*time.Millisecond)
	}
	runUntilAccepted("shard", "transfer-leader", "1", "--to", "2")
	followerAddress = cluster.Nodes[0].Address
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(newUpgradeContext(t), added...))

	runUntilAccepted("node", "decommission", "2")
	require.Equal(t, map[uint64]int{1: 2, 2: 2, 3: 2}, waitForVoterCounts(t, cluster))
	require.NoError(t, errors.Join(cluster.Nodes[1].Kill(), added[0].Kill(), cluster.StartNodes(newUpgradeContext(t), added...)))
	require.Equal(t, listArchivedRows(4), runner.readRows("scan", "--prefix", "row/"))
}

func TestInitCreatesShardsWithTheRequestedVoterCount(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), MemoryBytes: 5 * 128 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StartProcess(node))
	}
	runner := commandRunner{t, []string{"--endpoints", cluster.Nodes[4].Address, "--timeout", "2m"}}
	require.Contains(t, runner.requireExit(exitInvalidInput, "init", "--replicas", "4").stderr, "--replicas is 4, expected 1, 3 or 5")
	require.Contains(t, runner.requireExit(exitPreconditionFailed, "init", "--replicas", "1").stderr, "has 5 addresses")
	runner.requireExit(exitSuccess, "init", "--replicas", "3")
	require.NoError(t, cluster.WaitUntilReady(newUpgradeContext(t), cluster.Nodes...))
	require.Equal(t, map[uint64]int{1: 3, 2: 3}, waitForVoterCounts(t, cluster))
}

func TestLocalStartRefusesANodeCountThatTheReplicationFactorDoesNotPermit(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"--nodes 2":              "admits no second node",
		"--replicas 1":           "admits no second node",
		"--replicas 2":           "--replicas is 2, expected 1, 3 or 5",
		"--nodes 3 --replicas 5": "above the node count 3",
	} {
		directory := t.TempDir()
		command := append([]string{"local", "start", "--dir", directory, "--base-port", "0"}, strings.Fields(arguments)...)
		require.Contains(t, commandRunner{t, nil}.requireExit(exitInvalidInput, command...).stderr, expected)
		require.NoFileExists(t, filepath.Join(directory, "cluster.json"))
	}
}
