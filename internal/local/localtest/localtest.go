// Package localtest starts clusters of real processes in tests. The test binary itself serves as
// the tidemark command, so the race detector and the test cache cover the nodes.
package localtest

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/local"
)

// directWritesVariable gives the nodes of tests, but not of benchmarks, the log writes that they would have on a disk.
const directWritesVariable = "LOCALTEST_DIRECT_WRITES"

// RunMain is the body of TestMain; runCommand is cli.Run. The binary runs the command if its
// first argument is not a flag, and otherwise the tests. Except in benchmarks, their temporary
// directories are on a tmpfs, and a failure is followed by the machine's longest stalls.
func RunMain(m interface{ Run() int }, runCommand func(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		osfs.UsesDirectWritesOnTmpfs = os.Getenv(directWritesVariable) != ""
		os.Exit(runCommand(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() != "" {
		os.Exit(m.Run())
	}
	removeDirectory, err := useMemoryDirectory()
	if err != nil {
		log.Fatalf("create the temporary directory: %v", err)
	}
	err = os.Setenv(directWritesVariable, "1")
	if err != nil {
		log.Fatalf("set %s: %v", directWritesVariable, err)
	}
	monitor := startStallMonitor()
	exitCode := m.Run()
	if exitCode != 0 {
		fmt.Println(monitor)
	}
	if err := removeDirectory(); err != nil {
		log.Printf("remove the temporary directory: %v", err)
	}
	os.Exit(exitCode)
}

// StartCluster starts a cluster that ends with the test. The directory and the memory size have
// defaults. The test fails if a node logs a panic or a data race.
func StartCluster(t testing.TB, options local.Options) *local.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.MemoryBytes == 0 {
		options.MemoryBytes = int64(max(options.NodeCount, local.DefaultNodeCount)) * 256 << 20
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, cluster.Kill())
		require.NoError(t, cluster.RemoveWitnesses())
		CheckLogs(t, cluster)
	})
	return cluster
}

// CheckLogs fails the test if a node has crashed or has a data race. After any failure, it prints the end of each log.
func CheckLogs(t testing.TB, cluster *local.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		const tailBytes = 4096
		content, _ := os.ReadFile(node.LogPath)
		if bytes.Contains(content, []byte("DATA RACE")) || bytes.Contains(content, []byte("\ngoroutine ")) {
			t.Errorf("node %d crashed or has a data race:\n%s", node.ID, content)
		} else if t.Failed() {
			t.Logf("end of the log of node %d:\n%s", node.ID, content[max(0, len(content)-tailBytes):])
		}
	}
}
