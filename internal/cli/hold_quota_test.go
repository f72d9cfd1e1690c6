package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestTenantCannotSplitShardsWithoutLimit(t *testing.T) {
	t.Parallel()
	options := local.Options{NodeCount: 1}
	for index := range 257 {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "app/%03d", index))
	}
	cluster := startSecureClusterWithOptions(t, options)
	for _, user := range []string{"app", "guest"} {
		cluster.requireExit(exitSuccess, "role", "grant", user, "read,hold", "--prefix", user+"/")
		cluster.requireExit(exitSuccess, "role", "assign", user, user)
	}
	cluster.requireExit(exitSuccess, "role", "wait")
	result := cluster.requireExit(exitPermissionDenied, "hold", "create", "--prefix", "app/000/", "--name", "case-1", "--user", "app")
	require.Contains(t, result.stderr, "would split a shard")
	cluster.requireExit(exitSuccess, "hold", "create", "--start", "app/001", "--end", "app/002", "--name", "case-2", "--user", "app")
	cluster.requireExit(exitSuccess, "export", "--prefix", "app/003/", "--user", "app")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "guest/", "--name", "case-3", "--user", "guest")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "app/000/", "--name", "case-1")
}
