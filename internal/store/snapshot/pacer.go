package snapshot

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
)

const (
	// BaseBytesPerSecond is the rate that a node may send whatever the latencies, so that a repair always ends.
	BaseBytesPerSecond = 64 << 20
	// The rate changes by one step in each liveness.HeartbeatInterval: it rises by rateIncrease, or is halved.
	rateIncrease = 8 << 20
	// A latency is raised once it exceeds its reference by a half, plus latencyMargin.
	latencyMargin = time.Millisecond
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
	// isCongested is set if a latency was raised since the last step.
	isCongested bool
}

// reserveSendTime returns when to send byteCount bytes between nodes.
func (pacer *pacer) reserveSendTime(now time.Duration, byteCount int, nodes ...identity.NodeID) time.Duration {
	if pacer.references == nil || now > pacer.nextSendTime+referenceLifetime {
		pacer.references, pacer.bytesPerSecond, pacer.isCongested = map[identity.NodeID]time.Duration{}, 0, false
	}
	for _, node := range nodes {
		current, recent := pacer.latencies.GetLatency(node)
		if pacer.references[node] == 0 {
			pacer.references[node] = recent
		}
		// An empty receiver has no load, so it may become as slow as the sender.
		reference := max(pacer.references[node], pacer.references[nodes[0]])
		pacer.isCongested = pacer.isCongested || current > reference*3/2+latencyMargin
	}
	if now >= pacer.nextStepTime {
		next := pacer.bytesPerSecond + rateIncrease
		if pacer.isCongested {
			next = pacer.bytesPerSecond / 2
		} else if now > pacer.nextSendTime { // The rate is not the limit.
			next = pacer.bytesPerSecond
		}
		pacer.bytesPerSecond = min(max(next, BaseBytesPerSecond), pacer.maxBytesPerSecond)
		pacer.nextStepTime, pacer.isCongested = now+liveness.HeartbeatInterval, false
	}
	sendTime := max(pacer.nextSendTime, now)
	pacer.nextSendTime = sendTime + time.Duration(int64(byteCount)*int64(time.Second)/pacer.bytesPerSecond)
	return sendTime
}

// SetRateLimit replaces SenderOptions.BytesPerSecond.
func (sender *Sender) SetRateLimit(bytesPerSecond int64) {
	sender.BytesPerSecond, sender.pacer.maxBytesPerSecond = bytesPerSecond, bytesPerSecond
}
