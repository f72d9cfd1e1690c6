package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/identity"
)

// queueModel gives node 2 a tenfold latency above a rate.
type queueModel struct {
	pacer                  *pacer
	capacityBytesPerSecond int64
	// If hasNoise is set, so does one sample in each second.
	hasNoise bool
	now      time.Duration
}

func (model *queueModel) GetLatency(node identity.NodeID) (current, recent time.Duration) {
	if node == 2 && model.pacer.bytesPerSecond > model.capacityBytesPerSecond {
		return 30 * time.Millisecond, 30 * time.Millisecond
	}
	if model.hasNoise && model.now%time.Second > 900*time.Millisecond {
		return 30 * time.Millisecond, 3 * time.Millisecond
	}
	return 3 * time.Millisecond, 3 * time.Millisecond
}

func TestRateFollowsTheLatency(t *testing.T) {
	const chunkBytes, duration = 256 << 10, time.Minute
	for name, test := range map[string]struct {
		capacityMiB, limitMiB, minMiB, maxMiB int64
		hasNoise                              bool
	}{
		"noise":           {capacityMiB: 2000, limitMiB: 512, minMiB: 420, maxMiB: 512, hasNoise: true},
		"fast disk":       {capacityMiB: 2000, limitMiB: 512, minMiB: 470, maxMiB: 512},
		"slower disk":     {capacityMiB: 300, limitMiB: 512, minMiB: 200, maxMiB: 300},
		"below base rate": {capacityMiB: 1, limitMiB: 512, minMiB: 63, maxMiB: 64},
		"low limit":       {capacityMiB: 2000, limitMiB: 2, minMiB: 1, maxMiB: 2},
	} {
		model := &queueModel{capacityBytesPerSecond: test.capacityMiB << 20, hasNoise: test.hasNoise}
		model.pacer = &pacer{latencies: model, maxBytesPerSecond: test.limitMiB << 20}
		var sentBytes int64
		for ; model.now < duration; sentBytes += chunkBytes {
			model.now = model.pacer.reserveSendTime(model.now, chunkBytes, 1, 2)
		}
		actualMiB := sentBytes / int64(duration/time.Second) >> 20
		assert.GreaterOrEqual(t, actualMiB, test.minMiB, name)
		assert.LessOrEqual(t, actualMiB, test.maxMiB, name)
	}
}
