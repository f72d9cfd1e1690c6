package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMisspelledVariableIsReported(t *testing.T) {
	t.Setenv("TIDEMARK_ENDPOINT", "confidential")
	t.Setenv("TIDEMARK_DATA_DIR", "data")
	t.Setenv("TIDEMARK_TIMEOUT", "1s")
	warnings := commandRunner{t: t}.requireExit(exitSuccess, "version").stderr
	require.Contains(t, warnings, "TIDEMARK_ENDPOINT ")
	require.NotRegexp(t, "confidential|DATA_DIR|TIMEOUT", warnings)

	require.NoError(t, os.Unsetenv("TIDEMARK_ENDPOINT"))
	t.Setenv("TIDEMARK_DRY_RUN", "true")
	require.Contains(t, commandRunner{t: t}.requireExit(exitInvalidInput, "delete-range").stderr, "pass --dry-run instead")
}
