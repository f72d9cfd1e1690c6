package client

import (
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

const (
	// maxChannelWatchCount is below the number of streams that a node accepts on one connection.
	maxChannelWatchCount = 2048
	// watchWindowBytes is what the client receives ahead of a feed's consumer.
	watchWindowBytes = 2 << 20
)

// watchChannels lets a client's feeds share their connections. The zero value is valid.
type watchChannels struct {
	mutex sync.Mutex
	// byAddress has the channels that take further feeds.
	byAddress map[string]*watchChannel
}

type watchChannel struct {
	*grpc.ClientConn
	watchCount int
}

// acquireWatchChannel returns a channel that is closed once each of its users has called release.
func (client *Client) acquireWatchChannel(address string) (_ *grpc.ClientConn, release func(), _ error) {
	channels := &client.watchChannels
	channels.mutex.Lock()
	defer channels.mutex.Unlock()
	shared := channels.byAddress[address]
	if shared == nil || shared.watchCount == maxChannelWatchCount || shared.GetState() == connectivity.TransientFailure {
		channel, err := client.newChannel(address, grpc.WithStaticStreamWindowSize(watchWindowBytes))
		if err != nil {
			return nil, nil, err
		}
		if channels.byAddress == nil {
			channels.byAddress = map[string]*watchChannel{}
		}
		shared = &watchChannel{ClientConn: channel}
		channels.byAddress[address] = shared
	}
	shared.watchCount++
	return shared.ClientConn, func() {
		if channels.removeWatch(address, shared) {
			_ = shared.Close() // It fails only if the channel is closed already.
		}
	}, nil
}

// removeWatch reports whether shared has lost its last feed.
func (channels *watchChannels) removeWatch(address string, shared *watchChannel) bool {
	channels.mutex.Lock()
	defer channels.mutex.Unlock()
	shared.watchCount--
	if shared.watchCount == 0 && channels.byAddress[address] == shared {
		delete(channels.byAddress, address)
	}
	return shared.watchCount == 0
}
