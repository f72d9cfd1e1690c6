package guard

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/security"
)

func TestOneUserCannotTakeTheConnectionsOfOthers(t *testing.T) {
	budgets := NewBudgets(64*(grpcConnectionBytes+tlsSessionBytes)/connectionBudgetFactor, nil)
	countAdmitted := func(user string) (count int) {
		for range 100 {
			if _, refusal := budgets.AdmitConnection(Caller{user, &x509.Certificate{}}, grpcConnectionBytes); refusal == nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, []int{32, 16, 8}, []int{countAdmitted("greedy"), countAdmitted("second"), countAdmitted("third")})
	require.Equal(t, 16, countAdmitted(security.AdminUser), "8 connections remain free, and its reserve is 16")
	require.Equal(t, 100, countAdmitted(security.NodeUser))
}
