package replica

import "github.com/wilvane/tidemark/internal/hlc"

// BoundUnappliedBytes returns an upper bound of the size of the unapplied writes that can commit at or below cutoff.
// isKnown is false unless the replica is a ready leader with a settled span, which stamps above cutoff.
func (replica *Replica) BoundUnappliedBytes(cutoff hlc.Timestamp) (byteCount uint64, isKnown bool) {
	leadership, host := replica.leadership, replica.host
	if leadership == nil || !leadership.isReady || len(replica.descriptorChangeIndexes) > 0 ||
		cutoff > max(replica.highestLogTimestamp, host.GetFloor(), host.Clock.GetTimestamp()) {
		return 0, false
	}
	proposer := &leadership.proposer
	size := proposer.batch.GetSize()
	for index := range proposer.fullBatches {
		size += proposer.fullBatches[index].builder.GetSize()
	}
	for _, entry := range proposer.proposed {
		size += entry.byteCount
	}
	return uint64(size), true
}
