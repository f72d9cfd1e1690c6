package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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
	arguments := append(append(setup.listArguments("backup"), "--yes"), setup.globalArguments...)
	require.Equal(t, exitOutcomeUnknown, Run(arguments, strings.NewReader(""), io.Discard, planObserver{setup.unmountRepository}))
}
