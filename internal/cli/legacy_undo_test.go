package cli

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/version"
)

// These tests aim at the gaps between the steps of an undo that its command drives.

// legacyUndoAddresses has the nodes whose commands behave as they do at cluster version 6.
var legacyUndoAddresses sync.Map

func init() {
	adjustUndoVersion = func(routes *pb.GetRoutesResponse) {
		if _, isFound := legacyUndoAddresses.Load(routes.Nodes[0].Address); isFound {
			routes.ClusterVersion = uint32(version.UndoJobs) - 1
		}
	}
}

// useLegacyUndo needs a cluster of one node.
func (runner commandRunner) useLegacyUndo() {
	address := runner.globalArguments[1]
	legacyUndoAddresses.Store(address, true)
	runner.t.Cleanup(func() { legacyUndoAddresses.Delete(address) })
}

func TestUndoKeepsItsHoldIfItFailsBeforeItsFirstChange(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete", "a/")
	cluster.useLegacyUndo()
	cluster.putRow("a/1", "value")
	cluster.requireExit(exitSuccess, "role", "revoke", "tenant", "range-delete", "--prefix", "a/m/")
	cluster.requireExit(exitSuccess, "role", "wait")
	policyID := cluster.startPolicy("a/").PolicyID // The tenant may mark its purges, but not stop it.
	result := cluster.requireExit(exitPermissionDenied, "purge", "undo", policyID, "--yes", "--user", "app")
	require.Contains(t, result.stderr, "for an hour")
	cluster.expireHistory()
	cluster.requireExit(exitSuccess, "purge", "undo", policyID, "--yes")
	cluster.requireRows("a/", "a/1=value")
}

// The command cannot tell which marks were stored before a revocation.
func TestUndoKeepsItsHoldIfAMarkIsDenied(t *testing.T) {
	t.Parallel()
	cluster := startSecureClusterWithOptions(t, local.Options{NodeCount: 1})
	cluster.useLegacyUndo()
	cluster.requireExit(exitSuccess, "role", "grant", "tenant", "read,write,range-delete", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "tenant", "app")
	cluster.requireExit(exitSuccess, "role", "assign", "monitor", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	cluster.exportRows("a/", 2)
	arguments := append([]string{"purge", "undo", cluster.startPolicy("a/").PolicyID, "--yes", "--user", "app"}, cluster.globalArguments...)
	revoke := afterPolicyStop(func() { cluster.requireExit(exitSuccess, "role", "revoke", "tenant", "write", "--prefix", "a/") })
	require.Equal(t, exitOutcomeUnknown, Run(arguments, nil, io.Discard, revoke))
	require.Contains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}

// planObserver calls onPlan when a restore prints its plan, which follows its dry runs.
type planObserver struct{ onPlan func() }

func (observer planObserver) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("Rows as of:")) {
		observer.onPlan()
	}
	return len(text), nil
}

// The command gets the same error as after an attempt of its first page that has marked the purge, and then failed to load.
func TestLiveUndoWhoseFirstPageFindsAnOutageHasAnUnknownOutcome(t *testing.T) {
	setup := startUndoSetup(t, false)
	setup.useLegacyUndo()
	arguments := append(append(setup.listArguments("backup"), "--yes"), setup.globalArguments...)
	require.Equal(t, exitOutcomeUnknown, Run(arguments, strings.NewReader(""), io.Discard, planObserver{setup.unmountRepository}))
}

// unmountingOutput unmounts the repository once a policy is stopped.
type unmountingOutput struct{ undoSetup }

func (output unmountingOutput) Write(text []byte) (int, error) {
	output.t.Logf("%s", text)
	if bytes.Contains(text, []byte("now keeps its rows forever")) {
		output.unmountRepository()
	}
	return len(text), nil
}

func TestImportAndLiveRestoreThatFailAfterAChangeHaveAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"import", "backup"} {
		t.Run(command, func(t *testing.T) {
			setup := startUndoSetup(t, true)
			setup.useLegacyUndo()
			arguments := append(setup.listArguments(command), setup.globalArguments...)
			require.Equal(t, exitOutcomeUnknown, Run(arguments, strings.NewReader("y\n"), io.Discard, unmountingOutput{setup}))
		})
	}
}
