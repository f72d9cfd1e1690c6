package hold

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// quotaFixture has the holds of a cluster whose roles name tenants.
type quotaFixture struct {
	policy     *shardpb.GCPolicy
	tenants    []string
	isExpiring bool
}

func (fixture *quotaFixture) tryAddHold(user string, paddingBytes int) bool {
	policy, span := fixture.policy, keyspan.FromPrefix(append([]byte(user+"/"), make([]byte, paddingBytes)...))
	record := &shardpb.HoldRecord{Hold: &pb.Hold{Name: fmt.Sprint("case-", len(policy.Holds)), Span: pb.NewSpan(span), Principal: user}}
	if fixture.isExpiring {
		record.RemainingNanoseconds = 1
	}
	policy.Holds = append(policy.Holds, record)
	owner := Owner{Principal: user, HasQuota: true, Tenants: fixture.tenants}
	if user == "admin" {
		owner = Owner{Principal: user}
	}
	if checkHoldQuota(policy, owner, fixture.isExpiring) != nil {
		policy.Holds = policy.Holds[:len(policy.Holds)-1]
		return false
	}
	return true
}

func (fixture *quotaFixture) exhaustQuota(tenant string) {
	for paddingBytes := 4096; paddingBytes > 0; {
		if !fixture.tryAddHold(tenant, paddingBytes) {
			paddingBytes /= 2
		}
	}
}

// exhaustQuotas lets each of tenantCount tenants add holds until it is refused. The roles also name idleTenants.
func exhaustQuotas(tenantCount int, isExpiring bool, idleTenants ...string) *quotaFixture {
	fixture := &quotaFixture{policy: &shardpb.GCPolicy{}, isExpiring: isExpiring}
	for index := range tenantCount {
		fixture.tenants = append(fixture.tenants, fmt.Sprint("tenant", index))
	}
	fixture.tenants = append(fixture.tenants, idleTenants...)
	for _, tenant := range fixture.tenants[:tenantCount] {
		fixture.exhaustQuota(tenant)
	}
	return fixture
}

func TestTenantsThatExhaustTheirQuotasLeaveRoomForAnothersHold(t *testing.T) {
	for _, tenantCount := range []int{16, 300} {
		for _, isExpiring := range []bool{false, true} {
			fixture := exhaustQuotas(tenantCount, isExpiring, "last-tenant")
			require.True(t, fixture.tryAddHold("last-tenant", 0), "%d tenants, isExpiring %t", tenantCount, isExpiring)
			require.True(t, fixture.tryAddHold("admin", 4096), "%d tenants, isExpiring %t", tenantCount, isExpiring)
		}
	}
}
