package guard

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/limiter"
)

const (
	// SmallBacklogBytes is what a client may have in unsent responses until the node has twice its limit, so
	// that clients which do not read refuse no ordinary page of another.
	SmallBacklogBytes = 128 << 10
	// While the budget is full, a connection with unsent responses must take minProgressBytes per progressInterval.
	progressInterval, minProgressBytes = time.Second, 16 << 10
)

// ResponseBudget bounds the responses that wait to be sent. It is safe for concurrent use.
type ResponseBudget struct {
	limiter.Limiter

	mutex         sync.Mutex
	lastCheckTime time.Time
	// connections maps the account of each connection to the function that closes it without blocking.
	connections map[*ResponseAccount]func()
}

// ResponseAccount is one client's part of the budget.
type ResponseAccount struct {
	unsentBytes atomic.Int64
	// owedBytes is what the connection must still send before the next check of its progress.
	owedBytes atomic.Int64
}

// RecordProgress records that the connection has sent sentBytes.
func (account *ResponseAccount) RecordProgress(sentBytes int) {
	if account.owedBytes.Load() > 0 {
		account.owedBytes.Add(-int64(sentBytes))
	}
}

// AddConnection lets the budget call closeConnection, which must not block, if account stalls.
func (budget *ResponseBudget) AddConnection(account *ResponseAccount, closeConnection func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.connections == nil {
		budget.connections = map[*ResponseAccount]func(){}
	}
	budget.connections[account] = closeConnection
}

// RemoveConnection reverses AddConnection.
func (budget *ResponseBudget) RemoveConnection(account *ResponseAccount) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	delete(budget.connections, account)
}

// ChargeBytes adds byteCount, which may be negative, to account.
func (budget *ResponseBudget) ChargeBytes(account *ResponseAccount, byteCount int) {
	budget.Charge(int64(byteCount))
	if account.unsentBytes.Add(int64(byteCount)) == 0 {
		account.RecordProgress(minProgressBytes)
	}
}

// CheckRows decides whether account may queue a read's result. A client gets at most as much as
// remains free, so the one with the largest backlog is refused first.
func (budget *ResponseBudget) CheckRows(account *ResponseAccount, rowBytes int) *pb.Error {
	unsentBytes, freeBytes := account.unsentBytes.Load(), budget.GetFree()
	switch {
	case rowBytes == 0 || unsentBytes < freeBytes:
		return nil
	case unsentBytes+int64(rowBytes) <= SmallBacklogBytes && freeBytes > -budget.Limit:
		return nil
	case freeBytes > 0:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the connection carries rows more slowly than they are requested: %d bytes are unsent", unsentBytes)
	}
	budget.closeStalledConnections()
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unsent responses of this node reach its limit of %d bytes", budget.Limit)
}

func (budget *ResponseBudget) closeStalledConnections() {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if time.Since(budget.lastCheckTime) < progressInterval {
		return
	}
	budget.lastCheckTime = time.Now()
	for account, closeConnection := range budget.connections {
		if account.unsentBytes.Load() > 0 && account.owedBytes.Swap(minProgressBytes) > 0 {
			closeConnection()
		}
	}
}

// MinReferencedBytes is the size from which referring to rows costs less than copying them.
const MinReferencedBytes = 2 << 10

// GetUnsentBytes returns the charge of the account.
func (account *ResponseAccount) GetUnsentBytes() int64 { return account.unsentBytes.Load() }

// CountConnections returns the number of connections that were added and not removed.
func (budget *ResponseBudget) CountConnections() int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return len(budget.connections)
}
