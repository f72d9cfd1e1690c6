package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestCommandsRefuseTheTimeOfAnUncheckedClock(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.StartProcess(cluster.Nodes[0]))
	for _, command := range []string{"delete-range --prefix a/ --written-before 1d --yes", "export --prefix a/", "import -"} {
		require.Eventually(t, func() bool {
			result := runner.runWithInput("", append(strings.Fields(command), "--timeout", "1s")...)
			return result.exitCode == exitUnavailable && strings.Contains(result.stderr, "to check its clock")
		}, time.Minute, 100*time.Millisecond, command)
	}
}
