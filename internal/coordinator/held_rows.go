package coordinator

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// maxSmallHeldBytes is what a read may hold whatever the others do.
const maxSmallHeldBytes = 32 << 10

// heldRows charges the rows that a multi-get or multi-scan holds until it has all of them.
type heldRows struct {
	coordinator *Coordinator
	byteCount   int
}

// addRows fails if the read or the node has too many rows. field and advice are parts of the first error.
func (held *heldRows) addRows(byteCount int, field, advice string) *pb.Error {
	coordinator := held.coordinator
	coordinator.heldRowBytes += byteCount
	if held.byteCount += byteCount; held.byteCount > pb.MaxMultiGetBytes {
		return pb.NewInvalidError("the rows of %s have at least %d bytes, above the limit of %d; %s", field, held.byteCount, pb.MaxMultiGetBytes, advice)
	}
	// An eighth of the store's memory, within one and four largest results.
	limitBytes := int(min(max(8*coordinator.options.Store.GetBudgets().ReadResultBytes, pb.MaxMultiGetBytes), 4*pb.MaxMultiGetBytes))
	if held.byteCount > maxSmallHeldBytes && coordinator.heldRowBytes > limitBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the multi-gets and multi-scans on node %d hold %d bytes, above the limit of %d",
			coordinator.options.NodeID, coordinator.heldRowBytes, limitBytes)
	}
	return nil
}

func (held *heldRows) releaseRows() { held.coordinator.heldRowBytes -= held.byteCount }
