// Package membudget bounds the total memory of caches that belong to many owners.
package membudget

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Budget evicts whole accounts, in CLOCK order. It spares the preferred accounts while they take at most
// half of its limit. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// mutex guards preferredBytes, accounts and their fields. It is never held while an owner is called.
	mutex          sync.Mutex
	preferredBytes int64
	accounts       list.List
}

// New returns a budget of limitBytes.
func New(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// GetUsedBytes returns the sum of all accounts.
func (budget *Budget) GetUsedBytes() int64 { return budget.usedBytes.Load() }

// EvictExcess evicts accounts until the budget is within its limit. The caller holds no owner's mutex.
func (budget *Budget) EvictExcess() {
	for budget.usedBytes.Load() > budget.limitBytes {
		if account := budget.selectEvictedAccount(); account != nil {
			account.evict()
		}
	}
}

func (budget *Budget) selectEvictedAccount() *Account {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	sparesPreferred, accountCount := budget.preferredBytes <= budget.limitBytes/2, budget.accounts.Len()
	for step := range 2 * accountCount {
		account := budget.accounts.Front().Value.(*Account)
		if budget.accounts.MoveToBack(account.element); sparesPreferred && account.isPreferred {
			continue
		}
		if !account.isUsed.Swap(false) || step >= accountCount {
			return account
		}
	}
	return nil
}

// Account is one owner's share of a Budget. The zero value counts nothing.
type Account struct {
	budget      *Budget
	evict       func()
	isUsed      atomic.Bool
	isPreferred bool

	// element is set while byteCount is positive, so the budget refers to no owner without memory.
	element   *list.Element
	byteCount int64
	isClosed  bool
}

// JoinBudget must precede the other calls. evict drops the owner's cache and calls SetBytes(0).
// It may run on any goroutine, also concurrently with itself.
func (account *Account) JoinBudget(budget *Budget, evict func()) {
	account.budget, account.evict = budget, evict
}

// JoinBudgetAsPreferred is JoinBudget for a small cache that is rebuilt from the larger ones.
func (account *Account) JoinBudgetAsPreferred(budget *Budget, evict func()) {
	account.JoinBudget(budget, evict)
	account.isPreferred = true
}

// MarkUsed spares the account from the next round of eviction.
func (account *Account) MarkUsed() {
	if !account.isUsed.Load() {
		account.isUsed.Store(true)
	}
}

// AddBytes changes the account's size by delta. It evicts nothing, so the owner may hold its mutex.
func (account *Account) AddBytes(delta int64) {
	if delta != 0 {
		account.updateSize(func() { account.byteCount += delta })
	}
}

// SetBytes is AddBytes for an absolute size.
func (account *Account) SetBytes(byteCount int64) {
	account.updateSize(func() { account.byteCount = byteCount })
}

// Close sets the size to zero permanently. It is for an owner that only reads in progress can reach.
func (account *Account) Close() {
	account.updateSize(func() { account.isClosed = true })
}

func (account *Account) updateSize(modify func()) {
	budget := account.budget
	if budget == nil {
		return
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	previousBytes := account.byteCount
	if modify(); account.isClosed || account.byteCount < 0 {
		account.byteCount = 0
	}
	if budget.usedBytes.Add(account.byteCount - previousBytes); account.isPreferred {
		budget.preferredBytes += account.byteCount - previousBytes
	}
	if account.byteCount > 0 && account.element == nil {
		account.element = budget.accounts.PushBack(account)
	} else if account.byteCount == 0 && account.element != nil {
		budget.accounts.Remove(account.element)
		account.element = nil
	}
}
