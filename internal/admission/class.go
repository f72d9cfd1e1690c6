package admission

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Class is a kind of request that has its own window and queue.
type Class uint8

// The classes, in the order in which their waiting requests start.
const (
	ClassCutoff Class = iota
	// ClassPurge also has the changes of seals and retention policies.
	ClassPurge
	// ClassSmall has the reads and writes that users wait for, and the turn of each request that the node forwards.
	ClassSmall
	ClassLargeWrite
	ClassLongScan
	ClassCount
)

const (
	// RequestOverheadBytes is the least that a request is charged beside its size, so that one byte limit also bounds the
	// number of requests. It is also the unit of cost.
	RequestOverheadBytes = 1 << 10
	// DecodedOperationBytes is the memory of a decoded operation, beside its bytes.
	DecodedOperationBytes = 128
	// maxSmallWriteCost is 32 KiB, or about 60 rows of 200 bytes.
	maxSmallWriteCost = 32
	// Each row of a write adds to the cost of its bytes.
	rowsPerCost = 4
	// MaxShortScanRows is the limit above which a scan is long.
	MaxShortScanRows, scannedRowsPerCost = 200, 64
)

// policy bounds the window of a class, in units of cost.
type policy struct {
	// minLimit is reserved for the class however saturated the node is. An unsaturated node allows at least initialLimit.
	minLimit, initialLimit, maxLimit int64
	// sharedLimit replaces maxLimit while the node has small requests, unless it is zero.
	sharedLimit int64
	// After maxBurst of backlog, sharedLimit doubles each doublingInterval, so that a long job meets its timeouts. Zero means never.
	maxBurst time.Duration
	// A request counts for one to two lifetimes, so that those of an unavailable shard do not close the window.
	lifetime time.Duration
}

var policies = [ClassCount]policy{
	ClassCutoff: {minLimit: 256, initialLimit: 1024, maxLimit: 4096, lifetime: 100 * time.Millisecond},
	// Each running purge adds work to a cycle of every replica's loop.
	ClassPurge: {minLimit: 24, initialLimit: 768, maxLimit: 768, sharedLimit: 24, maxBurst: 10 * time.Second, lifetime: 100 * time.Millisecond},
	ClassSmall: {minLimit: 128, initialLimit: 1024, maxLimit: 1 << 16, lifetime: targetDelay * 3 / 2},
	// Small writes wait behind these bytes in the peers' sockets and in every log.
	ClassLargeWrite: {minLimit: 256, initialLimit: 16 << 10, maxLimit: 16 << 10, sharedLimit: 2 << 10, lifetime: 500 * time.Millisecond},
	ClassLongScan:   {minLimit: 4, initialLimit: 64, maxLimit: 4096, lifetime: 200 * time.Millisecond},
}

// GetRequestBytes returns the memory of a decoded request.
func GetRequestBytes(encodedBytes, operationCount int) int64 {
	return int64(encodedBytes + max(RequestOverheadBytes, operationCount*DecodedOperationBytes))
}

// IsLongScan reports whether request may read more than MaxShortScanRows.
func IsLongScan(request *pb.Request) bool {
	if request.Scan != nil {
		return request.Scan.Limit == 0 || request.Scan.Limit > MaxShortScanRows
	}
	return len(request.MultiGet.GetKeys()) > MaxShortScanRows ||
		len(request.MultiScan.GetSpans())*int(request.MultiScan.GetLimit()) > MaxShortScanRows
}

// classifyRequest takes the memory of the decoded request.
func classifyRequest(request *pb.Request, byteCount int64) Ticket {
	ticket := Ticket{class: ClassSmall, cost: int32(max(byteCount/RequestOverheadBytes, 1))}
	switch write := request.Write; {
	case write != nil && (write.IsPurge() || write.SealChange != nil):
		ticket.class = ClassPurge
	case write != nil:
		if ticket.cost += int32(len(write.Mutations) / rowsPerCost); ticket.cost > maxSmallWriteCost && request.Direct {
			ticket.class = ClassLargeWrite
		}
	case request.GetTimestamp != nil:
		ticket.class = ClassCutoff
	case !request.Direct:
	case IsLongScan(request):
		ticket.class, ticket.cost = ClassLongScan, 1
	default:
		ticket.cost += int32(request.Scan.GetLimit() / scannedRowsPerCost)
	}
	if ticket.class == ClassSmall {
		ticket.cost = min(ticket.cost, maxSmallWriteCost)
	}
	return ticket
}
