package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestPurgeChargesCountOneUsersUnexpiredPurgesUpToASizeClass(t *testing.T) {
	var charges purgeCharges
	charges.addPurge(tombstone.RequestID{Sequence: 1}, "acme", 8<<10, 10)
	charges.addPurge(tombstone.RequestID{Sequence: 2}, "acme", 1<<20, 20)
	charges.addPurge(tombstone.RequestID{Sequence: 3}, "beta", 4<<10, 30)
	require.EqualValues(t, 8<<10, charges.sumUserBytes("acme", 128<<10))
	require.EqualValues(t, 8<<10+1<<20, charges.sumUserBytes("acme", 128<<10+1))
	charges.expirePurges(10)
	require.EqualValues(t, 1<<20, charges.sumUserBytes("acme", 1<<20))
	charges.expirePurges(30)
	require.Empty(t, charges.chargedIDs)
	require.Empty(t, charges.accountBytes)
}
