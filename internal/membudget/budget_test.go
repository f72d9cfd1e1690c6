package membudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnusedAccountsAreEvictedFirst(t *testing.T) {
	budget, accounts := New(25), make([]Account, 4)
	var evicted []int
	for index := range accounts {
		accounts[index].JoinBudget(budget, func() bool { return false }, func() {
			evicted = append(evicted, index)
			accounts[index].SetBytes(0)
		})
		accounts[index].SetBytes(10)
	}
	accounts[0].MarkUsed()
	budget.EvictExcess()
	require.Equal(t, []int{1, 2}, evicted)
	require.EqualValues(t, 20, budget.GetUsedBytes())
}

func TestBudgetDoesNotRetainAnEmptyAccount(t *testing.T) {
	budget, account := New(25), new(Account)
	account.JoinBudget(budget, nil, nil)
	account.SetBytes(10)
	require.EqualValues(t, -10, account.SetBytes(0))
	require.Zero(t, budget.GetUsedBytes())
	require.Zero(t, budget.accounts.Len())
}
