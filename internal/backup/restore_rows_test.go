package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsOfARestoreTakeTurnsInGroups(t *testing.T) {
	actual := interleaveByShard(strings.Fields("a1 a2 a3 b1 c1 c2 d1 d2 e1"), 3, func(request string) uint64 { return uint64(request[0]) })
	require.Equal(t, strings.Fields("a1 b1 c1 a2 c2 a3 d1 e1 d2"), actual)
}
