package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestStrictReadsOfSeveralShards(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 3, SplitKeys: [][]byte{[]byte("b"), []byte("c")}}))
	for _, key := range []string{"a/1", "b/1", "c/1"} {
		runner.requireExit(exitSuccess, "put", key, "v")
	}
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "b/", "--yes")
	require.Equal(t, []string{"a/1=v", "c/1=v"}, runner.readRows("scan", "--all", "--strict"))
	require.Equal(t, []string{"c/1=v"}, runner.readRows("scan", "--all", "--strict", "--reverse", "--limit", "1", "--replica", "2"))
	require.Equal(t, []string{"a/1=v", "c/1=v"}, runner.readRows("get", "a/1", "b/1", "c/1", "--strict"))
	runner.requireExit(exitInvalidInput, "scan", "--all", "--strict", "--at", "2027-01-01T00:00:00Z")
}
