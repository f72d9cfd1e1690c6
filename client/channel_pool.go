package client

import (
	"context"
	"sync"

	"google.golang.org/grpc"
)

// channelPool lets the unary calls of one bulk operation share their connections.
type channelPool struct {
	mutex     sync.Mutex
	byAddress map[string]*grpc.ClientConn
	// channels includes the evicted ones, which may still have calls.
	channels []*grpc.ClientConn
}

type channelPoolKey struct{}

// withChannelPool returns a context whose calls share connections, and a function that closes those after the last call.
func withChannelPool(ctx context.Context) (_ context.Context, closePool func()) {
	pool := &channelPool{byAddress: map[string]*grpc.ClientConn{}}
	return context.WithValue(ctx, channelPoolKey{}, pool), func() {
		for _, channel := range pool.channels {
			_ = channel.Close()
		}
	}
}

// acquireChannel returns a channel for one call. release evicts a pooled channel if the call has timed out, because
// only a new handshake reveals that its node is paused.
func (client *Client) acquireChannel(ctx context.Context, address string) (channel *grpc.ClientConn, release func(), err error) {
	pool, isPooled := ctx.Value(channelPoolKey{}).(*channelPool)
	if !isPooled {
		channel, err = client.newChannel(address)
		return channel, func() { _ = channel.Close() }, err
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if channel = pool.byAddress[address]; channel == nil {
		if channel, err = client.newChannel(address); err != nil {
			return nil, nil, err
		}
		pool.byAddress[address], pool.channels = channel, append(pool.channels, channel)
	}
	return channel, func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		if ctx.Err() != nil && pool.byAddress[address] == channel {
			delete(pool.byAddress, address)
		}
	}, nil
}
