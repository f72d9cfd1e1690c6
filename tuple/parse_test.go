package tuple_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/tuple"
)

func TestParseKeyNeverReplacesBytes(t *testing.T) {
	_, err := tuple.ParseKey("1,\"m\xfcller\"")
	require.ErrorContains(t, err, "element 2: the quoted string is not UTF-8")
	for _, text := range []string{"m\xfcller", `"m\xfcller"`} {
		key, err := tuple.ParseKey(text)
		require.NoError(t, err)
		require.Equal(t, tuple.AppendString(nil, "m\xfcller"), key)
	}
}
