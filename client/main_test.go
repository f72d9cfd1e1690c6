package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// TestMain runs the examples and the cluster tests against five processes, whose addresses it
// puts in TIDEMARK_ENDPOINTS. The keys "m/0" to "m/9" and their extensions lie in five shards.
func TestMain(m *testing.M) { localtest.RunMain(clusterTests{m}, cli.Run) }

type clusterTests struct{ m *testing.M }

func (tests clusterTests) Run() int {
	exitCode, err := runWithCluster(tests.m)
	if err != nil {
		log.Print(err)
		return 1
	}
	return exitCode
}

func runWithCluster(m *testing.M) (exitCode int, err error) {
	directory, err := os.MkdirTemp("", "tidemark-client-test-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	cluster, err := local.Start(ctx, local.Options{
		Directory:   directory,
		MemoryBytes: 5 * 256 << 20,
		SplitKeys:   [][]byte{[]byte("m/2"), []byte("m/4"), []byte("m/45"), []byte("m/7")},
	})
	if err != nil {
		return 0, err
	}
	err = os.Setenv("TIDEMARK_ENDPOINTS", strings.Join(cluster.GetEndpoints(), ","))
	if err == nil {
		exitCode = m.Run()
	}
	return exitCode, errors.Join(err, cluster.Destroy())
}
