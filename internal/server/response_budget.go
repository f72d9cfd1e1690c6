package server

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// A client may have smallBacklogBytes of unsent responses until the node has twice its limit, so
	// that clients which do not read refuse no ordinary page of another.
	smallBacklogBytes = 128 << 10
	// While the budget is full, a connection with unsent responses must take minProgressBytes per progressInterval.
	progressInterval, minProgressBytes = time.Second, 16 << 10
)

// responseBudget bounds the responses that wait to be sent. It is safe for concurrent use.
type responseBudget struct {
	byteBudget

	mutex         sync.Mutex
	lastCheckTime time.Time
	// connections maps the account of each connection to the function that closes it without blocking.
	connections map[*responseAccount]func()
}

// responseAccount is one client's part of the budget.
type responseAccount struct {
	unsentBytes atomic.Int64
	// owedBytes is what the connection must still send before the next check of its progress.
	owedBytes atomic.Int64
}

func (account *responseAccount) recordProgress(sentBytes int) {
	if account.owedBytes.Load() > 0 {
		account.owedBytes.Add(-int64(sentBytes))
	}
}

func (budget *responseBudget) addConnection(account *responseAccount, closeConnection func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if budget.connections == nil {
		budget.connections = map[*responseAccount]func(){}
	}
	budget.connections[account] = closeConnection
}

func (budget *responseBudget) removeConnection(account *responseAccount) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	delete(budget.connections, account)
}

// chargeBytes adds byteCount, which may be negative, to account.
func (budget *responseBudget) chargeBytes(account *responseAccount, byteCount int) {
	budget.usedBytes.Add(int64(byteCount))
	if account.unsentBytes.Add(int64(byteCount)) == 0 {
		account.recordProgress(minProgressBytes)
	}
}

// checkRows decides whether account may queue a read's result. A client gets at most as much as
// remains free, so the one with the largest backlog is refused first.
func (budget *responseBudget) checkRows(account *responseAccount, rowBytes int) *pb.Error {
	unsentBytes, freeBytes := account.unsentBytes.Load(), budget.limitBytes-budget.usedBytes.Load()
	switch {
	case rowBytes == 0 || unsentBytes < freeBytes:
		return nil
	case unsentBytes+int64(rowBytes) <= smallBacklogBytes && freeBytes > -budget.limitBytes:
		return nil
	case freeBytes > 0:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the connection carries rows more slowly than they are requested: %d bytes are unsent", unsentBytes)
	}
	budget.closeStalledConnections()
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unsent responses of this node reach its limit of %d bytes", budget.limitBytes)
}

func (budget *responseBudget) closeStalledConnections() {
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

// getRowBytes returns the size of the rows in a read's result.
func getRowBytes(response *pb.Response) int {
	return len(response.Scan.GetEncodedRows()) + len(response.Get.GetRow().GetValue())
}
