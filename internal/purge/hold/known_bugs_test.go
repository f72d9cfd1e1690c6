package hold

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestTenantsThatExhaustTheirQuotasLeaveRoomForAnothersHold(t *testing.T) {
	const tenantCount = 16
	policy := &shardpb.GCPolicy{}
	tryAddHold := func(user string, paddingBytes int) bool {
		span := keyspan.FromPrefix(append([]byte(user+"/"), make([]byte, paddingBytes)...))
		hold := &pb.Hold{Name: fmt.Sprint("case-", len(policy.Holds)), Span: pb.NewSpan(span), Principal: user}
		policy.Holds = append(policy.Holds, &shardpb.HoldRecord{Hold: hold})
		if checkHoldQuota(policy, Owner{Principal: user, HasQuota: true}, false) != nil {
			policy.Holds = policy.Holds[:len(policy.Holds)-1]
			return false
		}
		return true
	}
	for index := range tenantCount {
		for paddingBytes := 4096; paddingBytes > 0; {
			if !tryAddHold(fmt.Sprint("tenant", index), paddingBytes) {
				paddingBytes /= 2
			}
		}
	}
	require.NotEmpty(t, policy.Holds)
	assert.True(knownbug.ExpectFailure(t, "tenants-fill-holds"), tryAddHold("last-tenant", 0))
}
