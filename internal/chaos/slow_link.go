package chaos

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	// retransmissionTimeout is the minimum of Linux's TCP. It doubles with each further loss of the packet.
	retransmissionTimeout = 200 * time.Millisecond
	// packetInterval is the time within which the messages to one peer share a packet.
	packetInterval = 10 * time.Millisecond
)

// slowTransport holds back a node's peer messages, in order, as TCP does on a slow or lossy link.
type slowTransport struct {
	transport.Transport
	loop   env.Loop
	faults *Faults
	// busyTime is when the link has carried the bytes sent so far.
	busyTime time.Duration
	peers    map[identity.NodeID]*heldMessages
}

type heldMessages struct {
	sendFunctions            []func()
	packetTime, deliveryTime time.Duration
}

func (network *slowTransport) Send(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	return network.dropsMessage(channel, parts) || network.holdMessage(to, channel, parts) || network.Transport.Send(to, channel, parts...)
}

func (network *slowTransport) SendLazy(to identity.NodeID, channel transport.Channel, parts ...[]byte) bool {
	return network.dropsMessage(channel, parts) || network.holdMessage(to, channel, parts) || network.Transport.SendLazy(to, channel, parts...)
}

func (network *slowTransport) dropsMessage(channel transport.Channel, parts [][]byte) bool {
	pinned := &network.faults.PinnedLeaders
	return channel == transport.ChannelReplica && pinned.IsEnabled.Load() && pinned.blocksMessage(bytes.Join(parts, nil))
}

// holdMessage reports whether it will send the message later.
func (network *slowTransport) holdMessage(to identity.NodeID, channel transport.Channel, parts [][]byte) bool {
	faults, held := network.faults, network.peers[to]
	if held == nil && !faults.SlowReceivers.containsNode(to) {
		return false
	}
	if held == nil {
		held = &heldMessages{}
		network.peers[to] = held
	}
	payload, now := bytes.Join(parts, nil), network.loop.GetMonotonicTime()
	network.busyTime = max(network.busyTime, now)
	if rate := faults.SendBytesPerSecond.Load(); rate > 0 {
		network.busyTime += time.Duration(len(payload)) * time.Second / time.Duration(rate)
	}
	if now >= max(held.deliveryTime, held.packetTime+packetInterval) {
		held.packetTime, held.deliveryTime = now, now
		for timeout := retransmissionTimeout; rand.Int64N(100) < faults.LossPercent.Load(); timeout *= 2 {
			held.deliveryTime += timeout
		}
	}
	held.deliveryTime = max(held.deliveryTime, network.busyTime+time.Duration(faults.SendDelay.Load()))
	held.sendFunctions = append(held.sendFunctions, func() { network.Transport.Send(to, channel, payload) })
	network.loop.Schedule(held.deliveryTime-now, func() {
		held.sendFunctions[0]()
		if held.sendFunctions = held.sendFunctions[1:]; len(held.sendFunctions) == 0 && !faults.SlowReceivers.containsNode(to) {
			delete(network.peers, to)
		}
	})
	return true
}

// blockingWriter waits while isBlocked is set.
type blockingWriter struct {
	io.Writer
	isBlocked *atomic.Bool
}

func (writer blockingWriter) Write(data []byte) (int, error) {
	waitWhileSet(writer.isBlocked)
	return writer.Writer.Write(data)
}

// startProxy returns an address that leads to target until the run ends, and passes nothing on while isBlocked is set.
func (harness *Harness) startProxy(target string, isBlocked *atomic.Bool) string {
	listener, err := new(net.ListenConfig).Listen(harness.Context, "tcp", "127.0.0.1:0")
	harness.RequireNoError(err, "start a proxy")
	context.AfterFunc(harness.Context, func() { _ = listener.Close() })
	copyBytes := func(to, from net.Conn) {
		_, _ = io.Copy(blockingWriter{to, isBlocked}, from)
		_ = to.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := new(net.Dialer).DialContext(harness.Context, "tcp", target); err != nil {
				_ = inbound.Close()
			} else {
				go copyBytes(inbound, outbound)
				go copyBytes(outbound, inbound)
			}
		}
	}()
	return listener.Addr().String()
}
