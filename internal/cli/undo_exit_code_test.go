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

// killingOutput kills node when it receives notice.
type killingOutput struct {
	t      *testing.T
	node   *local.Node
	notice string
}

func (output killingOutput) Write(text []byte) (int, error) {
	output.t.Logf("%s", text)
	if bytes.Contains(text, []byte(output.notice)) {
		assert.NoError(output.t, output.node.Kill())
	}
	return len(text), nil
}

func TestUndoThatFailsAfterItsFirstChangeHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, node := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.exportRows("policy/", 2)
	arguments := []string{"--endpoints", node.Address, "purge", "undo", runner.startPolicy("policy/").PolicyID, "--yes"}
	require.Equal(t, exitOutcomeUnknown, Run(arguments, nil, io.Discard, killingOutput{t, node, "now keeps its rows forever"}))
}
