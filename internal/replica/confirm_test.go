package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A recycled read belongs to another replica. In a simulation, that is often one of another cluster, which it would keep alive.
func TestEmptyConfirmationListKeepsNoRead(t *testing.T) {
	var confirmation confirmationState
	reads := []*read{{}, {}}
	for _, added := range reads {
		confirmation.pushRead(added)
	}
	confirmation.firstWithoutRound = nil
	for _, expected := range reads {
		require.Same(t, expected, confirmation.popRead())
	}
	require.Zero(t, confirmation)
}
