package transport

import (
	"crypto/tls"
	"errors"
	"net"
)

var (
	errRestarted  = errors.New("peer restarted")
	errSuperseded = errors.New("handshake began before the peer's latest boot was seen")
)

func (network *TCP) scheduleDial(state *peer) {
	if state.isDialing {
		return
	}
	state.isDialing = true
	network.options.Loop.Schedule(state.redialDelay, func() {
		if state.active != nil || network.lifetime.Err() != nil {
			state.isDialing = false
			return
		}
		address := state.getAddress()
		network.goroutines.Go(func() {
			result, err := network.dialPeer(state.node, address)
			if err != nil {
				network.options.Loop.Post(func() { network.finishDial(state, err) })
			} else {
				network.postHandshake(result, func(err error) { network.finishDial(state, err) })
			}
		})
	})
}

func (network *TCP) finishDial(state *peer, err error) {
	state.isDialing = false
	if err != nil && state.active == nil {
		state.backlog.discardMessages()
		state.backlog = nil
		state.redialDelay = min(max(2*state.redialDelay, minRedialDelay), maxRedialDelay)
		network.reportDisconnect(state, err)
		state.prefersAnnounced = !state.prefersAnnounced
	} else if state.backlog != nil {
		network.scheduleDial(state)
	}
}

func (network *TCP) acceptConnections() {
	acceptUntilClosed(network.options.Listener, func(incoming net.Conn) {
		network.goroutines.Go(func() {
			result, err := network.acceptPeer(incoming)
			if err == nil {
				network.postHandshake(result, func(error) {})
			} else if network.lifetime.Err() == nil {
				network.acceptWarnings.Do(func() {
					network.options.Logger.Warn("refused peer connection", "address", incoming.RemoteAddr().String(), "error", err)
				})
			}
		})
	})
}

// postHandshake passes result to the loop, where done receives the outcome of adopting it.
func (network *TCP) postHandshake(result *handshake, done func(error)) {
	network.unadopted.Store(result, nil)
	network.options.Loop.Post(func() {
		if _, isOpen := network.unadopted.LoadAndDelete(result); isOpen {
			err := network.adoptConnection(result)
			if err != nil {
				result.socket.CloseDescriptor()
			}
			done(err)
		}
	})
}

// adoptBoot makes the boot of result current. Boot IDs have no order, but a node runs one process
// at a time: a boot that was alive after another one was seen is the later of the two.
func (network *TCP) adoptBoot(state *peer, result *handshake) error {
	if state.bootID == result.peer.BootID {
		return nil
	}
	if state.bootID != 0 && result.startTime < state.bootSeenTime {
		return errSuperseded
	}
	for link := range network.connections {
		if link.owner == state {
			link.close(errRestarted)
		}
	}
	state.bootID, state.bootSeenTime = result.peer.BootID, network.options.Loop.GetMonotonicTime()
	return nil
}

func (network *TCP) adoptConnection(result *handshake) error {
	state := network.getPeer(result.peer.NodeID)
	if check := network.options.CheckEarlierRelease; check != nil && result.protocolVersion < ProtocolVersion {
		if err := check(state.node); err != nil {
			network.acceptWarnings.Do(func() { network.options.Logger.Error("refused peer connection", "error", err) })
			return err
		}
	}
	if err := network.adoptBoot(state, result); err != nil {
		return err
	}
	link := &connection{handshake: result, network: network, owner: state, queues: newSendQueues(&network.sendBudget)}
	link.tls, _ = result.stream.(*tls.Conn)
	link.decoder = frameDecoder{onTimestamp: network.options.Clock.Observe, onMessage: link.deliverMessage, prefetchers: &network.prefetchers}
	var err error
	if link.watch, err = network.options.Loop.Watch(result.socket.GetDescriptor(), link.handleReady); err != nil {
		return err
	}
	network.connections[link] = struct{}{}
	state.announcedAddress, state.prefersAnnounced, state.redialDelay = result.address, true, 0

	// Of two connections, both nodes keep the one that the lower node dialed, or else the newer.
	if state.active != nil && state.active.dialer < link.dialer {
		link.retire()
	} else {
		if state.active != nil {
			state.active.retire()
		}
		state.active = link
		if state.backlog != nil {
			link.queues, state.backlog = state.backlog, nil
			network.scheduleFlush(link)
		}
	}
	link.processInput(nil) // TLS may have read beyond the handshake.
	return nil
}
