package tidemark_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Go has no root certificates of its own, and a backup over HTTPS needs them.
func TestImageAndPackageBringRootCertificates(t *testing.T) {
	require.Regexp(t, `(?s)\nFROM debian[^\n]*\n.*apt-get install [^&\n]* ca-certificates `, readText(t, "packaging/Containerfile"))
	require.Regexp(t, `\nrecommends: \[.*ca-certificates`, readText(t, "packaging/nfpm.yaml"))
}
