package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitKeysFileMayHaveSpacesAroundKeys(t *testing.T) {
	keys, err := (&splitFlags{path: writeTestFile(t, "61 \r\n\t62\n")}).getKeys(&app{})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, keys)
}
