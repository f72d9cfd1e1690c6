package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/server"
)

func TestSplitKeysFileMayHaveSpacesAroundKeys(t *testing.T) {
	keys, err := (&splitFlags{path: writeTestFile(t, "61 \r\n\t62\n")}).getKeys(&app{})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, keys)
}

func TestAddressesMayEndInWhitespace(t *testing.T) {
	for advertised, expected := range map[string]string{"host:2\r": "host:2", "\r": "127.0.0.1:1"} {
		config := server.Config{ListenAddress: "127.0.0.1:1 ", AdvertiseAddress: advertised}
		require.NoError(t, completeAddresses(&config))
		require.Equal(t, []string{"127.0.0.1:1", expected}, []string{config.ListenAddress, config.AdvertiseAddress})
	}
}
