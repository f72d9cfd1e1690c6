// Package membudget bounds the total memory of caches that belong to many owners.
package membudget

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
)

// Budget shrinks the largest accounts first, and then evicts whole ones, in CLOCK order. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// mutex guards accounts and their fields. It is never held while an owner is called.
	mutex    sync.Mutex
	accounts list.List
}

// New returns a budget of limitBytes.
func New(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// GetUsedBytes returns the sum of all accounts.
func (budget *Budget) GetUsedBytes() int64 { return budget.usedBytes.Load() }

// EvictExcess shrinks and evicts accounts until the budget is within its limit. The caller holds no owner's mutex.
func (budget *Budget) EvictExcess() {
	for budget.usedBytes.Load() > budget.limitBytes {
		if slices.ContainsFunc(budget.listAccountsBySize(), func(account *Account) bool { return account.shrink() }) {
			continue
		}
		if account := budget.selectEvictedAccount(); account != nil {
			account.evict()
		}
	}
}

// listAccountsBySize returns the accounts that have memory, the largest first.
func (budget *Budget) listAccountsBySize() (accounts []*Account) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	for element := budget.accounts.Front(); element != nil; element = element.Next() {
		accounts = append(accounts, element.Value.(*Account))
	}
	slices.SortStableFunc(accounts, func(left, right *Account) int { return cmp.Compare(right.byteCount, left.byteCount) })
	return accounts
}

func (budget *Budget) selectEvictedAccount() *Account {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	accountCount := budget.accounts.Len()
	for step := range 2 * accountCount {
		account := budget.accounts.Front().Value.(*Account)
		budget.accounts.MoveToBack(account.element)
		if !account.isUsed.Swap(false) || step >= accountCount {
			return account
		}
	}
	return nil
}

// Account is one owner's share of a Budget.
type Account struct {
	budget *Budget
	shrink func() bool
	evict  func()
	isUsed atomic.Bool

	// element is set while byteCount is positive, so the budget refers to no owner without memory.
	element   *list.Element
	byteCount int64
}

// JoinBudget must precede the other calls. shrink drops some of the less valuable part of the owner's cache, or
// returns false if none remains. evict drops all of the cache. Both call SetBytes, and may run on any goroutine, also concurrently.
func (account *Account) JoinBudget(budget *Budget, shrink func() bool, evict func()) {
	account.budget, account.shrink, account.evict = budget, shrink, evict
}

// MarkUsed spares the account from the next round of eviction.
func (account *Account) MarkUsed() {
	if !account.isUsed.Load() {
		account.isUsed.Store(true)
	}
}

// SetBytes sets the account's size, and returns its growth. It evicts nothing, so the owner may hold its mutex.
func (account *Account) SetBytes(byteCount int64) (growth int64) {
	budget := account.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	growth, account.byteCount = byteCount-account.byteCount, byteCount
	budget.usedBytes.Add(growth)
	if account.byteCount > 0 && account.element == nil {
		account.element = budget.accounts.PushBack(account)
	} else if account.byteCount == 0 && account.element != nil {
		budget.accounts.Remove(account.element)
		account.element = nil
	}
	return growth
}
