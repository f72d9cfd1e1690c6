package zone

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathsAreParsed(t *testing.T) {
	for path, expectedZones := range map[string][]string{"": {""}, "rack-1": {"rack-1"}, "eu/a/7": {"eu", "eu/a", "eu/a/7"}} {
		require.Equal(t, path, AppendMachine(path, ""))
		require.Empty(t, GetMachine(path))
		withMachine := AppendMachine(path, "db7")
		require.Equal(t, withMachine, GetMachine(withMachine))
		for _, parsed := range []string{path, withMachine} {
			require.Equal(t, path, TrimMachine(parsed))
			require.Equal(t, expectedZones, ListZones(parsed))
		}
	}
}

func TestContainsMatchesWholeLabels(t *testing.T) {
	require.True(t, Contains("eu", "eu"))
	require.True(t, Contains("eu", "eu/a/machine=db7"))
	require.False(t, Contains("eu", "eu-west/a"))
	require.False(t, Contains("eu/a", "eu"))
}
