package snapshot

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
)

const (
	// BaseBytesPerSecond is the rate that a node may send whatever the latencies, so that a repair always ends.
	BaseBytesPerSecond = 64 << 20
	// The rate changes by one step in each liveness.HeartbeatInterval. It rises by 1/increaseDivisor, or at least by minRateIncrease.
	// One raised latency, which may be noise, takes a quarter of it, and each that follows a half.
	increaseDivisor, minRateIncrease = 16, 8 << 20
	// Until the first raised latency, it rises by 1/initialIncreaseDivisor.
	initialIncreaseDivisor = 4
	// A latency is raised once it exceeds its reference by a half, plus latencyMargin, which is above the jitter of an idle machine.
	latencyMargin = 3 * time.Millisecond
	// After referenceLifetime without a chunk, the latencies are again those without snapshots.
	referenceLifetime = 10 * time.Second
)

// latencySource is liveness.Monitor.
type latencySource interface {
	GetLatency(identity.NodeID) (current, recent time.Duration)
}

// pacer spaces a node's chunks. Its rate rises while neither the node nor a receiver is slower than before the
// transfers. See journal/snapshot-pacing.md.
type pacer struct {
	latencies         latencySource
	maxBytesPerSecond int64

	bytesPerSecond             int64
	nextSendTime, nextStepTime time.Duration
	// references holds the recent latency of each node at its first chunk.
	references map[identity.NodeID]time.Duration
	// isCongested is set if the last step has found a raised latency, and hasBeenCongested if any has.
	isCongested, hasBeenCongested bool
	// nodes are those of the chunks since the last step, starting with the own.
	nodes []identity.NodeID
}

// reserveSendTime returns when to send byteCount bytes between nodes.
func (pacer *pacer) reserveSendTime(now time.Duration, byteCount int, nodes ...identity.NodeID) time.Duration {
	if pacer.references == nil || now > pacer.nextSendTime+referenceLifetime {
		pacer.references, pacer.bytesPerSecond, pacer.isCongested, pacer.hasBeenCongested = map[identity.NodeID]time.Duration{}, 0, false, false
	}
	for _, node := range nodes {
		if pacer.references[node] == 0 {
			_, pacer.references[node] = pacer.latencies.GetLatency(node)
		}
		if !slices.Contains(pacer.nodes, node) {
			pacer.nodes = append(pacer.nodes, node)
		}
	}
	if now >= pacer.nextStepTime {
		pacer.adjustRate(now)
	}
	sendTime := max(pacer.nextSendTime, now)
	pacer.nextSendTime = sendTime + time.Duration(int64(byteCount)*int64(time.Second)/pacer.bytesPerSecond)
	return sendTime
}

// adjustRate takes one step. It reads each latency once, so that no sample counts twice.
func (pacer *pacer) adjustRate(now time.Duration) {
	rate, wasCongested := pacer.bytesPerSecond, pacer.isCongested
	pacer.isCongested = slices.ContainsFunc(pacer.nodes, func(node identity.NodeID) bool {
		current, _ := pacer.latencies.GetLatency(node)
		// An empty receiver has no load, so it may become as slow as the sender.
		return current > max(pacer.references[node], pacer.references[pacer.nodes[0]])*3/2+latencyMargin
	})
	pacer.hasBeenCongested = pacer.hasBeenCongested || pacer.isCongested
	switch {
	case pacer.isCongested && wasCongested:
		rate /= 2
	case pacer.isCongested:
		rate -= rate / 4
	case now > pacer.nextSendTime: // The rate is not the limit.
	case pacer.hasBeenCongested:
		rate += max(rate/increaseDivisor, minRateIncrease)
	default:
		rate += rate / initialIncreaseDivisor
	}
	pacer.bytesPerSecond = min(max(rate, BaseBytesPerSecond), pacer.maxBytesPerSecond)
	pacer.nextStepTime, pacer.nodes = now+liveness.HeartbeatInterval, pacer.nodes[:0]
}

// SetRateLimit replaces SenderOptions.BytesPerSecond.
func (sender *Sender) SetRateLimit(bytesPerSecond int64) {
	sender.BytesPerSecond, sender.pacer.maxBytesPerSecond = bytesPerSecond, bytesPerSecond
}
