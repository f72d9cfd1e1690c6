package identity

import "time"

// Epoch numbers the histories of a shard. It is zero until an operator's recovery, which may give up committed
// entries. A recovery continues at the epoch's first term and generation, so it reuses none of theirs, and its
// routes replace theirs in every cache.
type Epoch uint64

// epochShift leaves each epoch 16 million terms and generations.
const epochShift = 24

var epochOrigin = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetEpoch returns the epoch that a term or a generation belongs to.
func GetEpoch(termOrGeneration uint64) Epoch { return Epoch(termOrGeneration >> epochShift) }

// GetFirstNumber returns the epoch's first term, which is also its first generation.
func (epoch Epoch) GetFirstNumber() uint64 { return uint64(epoch) << epochShift }

// GetNext returns the epoch of a recovery at now. The clock orders two recoveries that know nothing of each other.
func (epoch Epoch) GetNext(now time.Time) Epoch {
	return max(epoch+1, Epoch(max(now.Sub(epochOrigin)/time.Second, 0)))
}
