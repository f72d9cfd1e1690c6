package client_test

import (
	"context"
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
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		localtest.RunMain(m, cli.Run)
	}
	if err := runWithCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runWithCluster(m *testing.M) error {
	directory, err := os.MkdirTemp("", "tidemark-client-test-")
	if err != nil {
		return err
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
		return err
	}
	if err = os.Setenv("TIDEMARK_ENDPOINTS", strings.Join(cluster.GetEndpoints(), ",")); err == nil {
		m.Run()
	}
	if destroyError := cluster.Destroy(); destroyError != nil {
		return destroyError
	}
	return err
}
