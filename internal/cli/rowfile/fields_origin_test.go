package rowfile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
)

func TestEveryOriginThatAServerAcceptsIsRead(t *testing.T) {
	for _, field := range []string{fmt.Sprintf(`"%d"`, hlc.MinOrigin), `"1971-01-01T00:00:00Z"`} {
		actual, err := parseTimestamp([]byte(field))
		require.NoError(t, err)
		require.Equal(t, hlc.MinOrigin, actual)
	}
	_, err := parseTimestamp(fmt.Append(nil, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()))
	require.ErrorContains(t, err, "the unit is Unix nanoseconds")
}
