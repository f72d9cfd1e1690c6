package hold

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestTenantThatGetsItsRoleAfterOthersExhaustedTheirQuotasHasRoomForAHold(t *testing.T) {
	fixture := exhaustQuotas(0, false)
	for index := range 16 {
		fixture.tenants = append(fixture.tenants, fmt.Sprint("tenant", index))
		fixture.exhaustQuota(fixture.tenants[index])
	}
	require.NotEmpty(t, fixture.policy.Holds)
	fixture.tenants = append(fixture.tenants, "last-tenant")
	assert.True(knownbug.ExpectFailure(t, "tenants-fill-holds"), fixture.tryAddHold("last-tenant", 0))
}
