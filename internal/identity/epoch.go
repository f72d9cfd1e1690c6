package identity

import "time"

// Epoch numbers the histories of a shard. It is zero until an operator's recovery, which may give up committed
// entries. A recovery continues at the epoch's first term and generation, so it reuses none of theirs, and its
// routes replace theirs in every cache.
type Epoch uint64

// epochShift leaves each epoch 16 million terms and generations.
const epochShift = 24

// maxEpochStep bounds the increase of an epoch that is ahead of the clock.
const maxEpochStep = 1 << 20

var epochOrigin = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// GetEpoch returns the epoch that a term or a generation belongs to.
func GetEpoch(termOrGeneration uint64) Epoch { return Epoch(termOrGeneration >> epochShift) }

// GetFirstNumber returns the epoch's first term, which is also its first generation.
func (epoch Epoch) GetFirstNumber() uint64 { return uint64(epoch) << epochShift }

// GetNext returns the epoch of a recovery at now. It must differ from those of the recoveries that it does not know,
// so random selects it if now is behind epoch. Their order is no reason to discard a replica.
func (epoch Epoch) GetNext(now time.Time, random uint64) Epoch {
	seconds := int64(now.Sub(epochOrigin) / time.Second)
	lag := int64(epoch) - seconds
	if lag < 0 {
		return Epoch(seconds)
	}
	return epoch + 1 + Epoch(random%uint64(min(lag+1, maxEpochStep)))
}
