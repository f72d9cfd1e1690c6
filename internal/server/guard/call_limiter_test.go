package guard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestIdleFeedsOfTenantsLeaveMemoryForALoad(t *testing.T) {
	const chunkBytes = 256 << 10
	tryLoadBesideFeeds := func(tenantCount int) *pb.Error {
		calls := newCallLimiter(8 << 20) // That of a node with 256 MiB.
		for tenant := range tenantCount {
			key := callQueueKey{fmt.Sprint("tenant-", tenant), pb.Feed_Watch_FullMethodName}
			for calls.addCall(key, streamOverheadBytes) == nil {
				continue
			}
		}
		return calls.addCall(callQueueKey{"admin", pb.Loads_LoadRows_FullMethodName}, chunkBytes)
	}
	require.Nil(t, tryLoadBesideFeeds(2))
	assert.Nil(knownbug.ExpectFailure(t, "feeds-block-imports"), tryLoadBesideFeeds(9))
}
