package guard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// callBudgetBytes is that of a node with 256 MiB.
const callBudgetBytes, loadChunkBytes = 8 << 20, 256 << 10

// fillCallBudget lets each of 20 tenants open streams of method until one is refused.
func fillCallBudget(method string, isEndless bool) *callLimiter {
	calls := newCallLimiter(callBudgetBytes)
	for tenant := range 20 {
		for calls.addCall(callQueueKey{fmt.Sprint("tenant-", tenant), method}, streamOverheadBytes, isEndless) == nil {
			continue
		}
	}
	return calls
}

func TestIdleFeedsOfTenantsLeaveMemoryForALoad(t *testing.T) {
	calls := fillCallBudget(pb.Feed_Watch_FullMethodName, true)
	for _, user := range []string{security.AdminUser, "other-tenant", "tenant-0"} {
		require.Nil(t, calls.addCall(callQueueKey{user, pb.Loads_LoadRows_FullMethodName}, loadChunkBytes, false), user)
	}
}

func TestAdministratorHasABoundedReserveInEachFullCallBudget(t *testing.T) {
	for method, isEndless := range map[string]bool{pb.Feed_Watch_FullMethodName: true, pb.Loads_LoadRows_FullMethodName: false} {
		calls, key := fillCallBudget(method, isEndless), callQueueKey{security.AdminUser, method}
		for range callBudgetBytes / 4 / loadChunkBytes {
			require.Nil(t, calls.addCall(key, loadChunkBytes, isEndless))
		}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, calls.addCall(key, loadChunkBytes, isEndless).GetCode())
		calls.removeCall(key, loadChunkBytes, isEndless)
		require.Nil(t, calls.addCall(key, loadChunkBytes, isEndless))
	}
}
