package cli

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImportOfARestrictedUserFollowsAPurgeWhoseTimestampIsAheadOfTheClocks(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write,range-delete", "--prefix", "acme/", "--prefix", "settings/acme/")
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "write", "--prefix", "unreadable/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	tenant := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	for _, prefix := range []string{"acme/", "settings/acme/"} {
		path := writeTestFile(t, makeImportLines(prefix, 10))
		tenant.requireExit(exitSuccess, "scan", "--prefix", prefix, "--at", fmt.Sprint(time.Now().Add(400*time.Millisecond).UnixNano()))
		tenant.requireExit(exitSuccess, "delete-range", "--prefix", prefix, "--yes", "--cutoff-timeout", "30s")
		require.Equal(t, importCounts{Loaded: 10}, runJSON[importCounts](tenant, "import", path, "--exported-at", "now"))
		require.Len(t, tenant.readRows("scan", "--prefix", prefix), 10)
	}
}
