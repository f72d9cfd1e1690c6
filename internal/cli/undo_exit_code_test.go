package cli

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// afterPolicyStop is the standard error of an undo. It runs itself when the undo has stopped its policy.
type afterPolicyStop func()

func (callback afterPolicyStop) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("now keeps its rows forever")) {
		callback()
	}
	return len(text), nil
}

func TestUndoThatFailsAfterItsFirstChangeHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, node := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.exportRows("policy/", 2)
	arguments := []string{"--endpoints", node.Address, "purge", "undo", runner.startPolicy("policy/").PolicyID, "--yes"}
	require.Equal(t, exitOutcomeUnknown, Run(arguments, nil, io.Discard, afterPolicyStop(func() { assert.NoError(t, node.Kill()) })))
}
