package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wilvane/tidemark/internal/tcpdial"
)

const (
	// connectTimeout applies to each IP address, and excludes the lookup.
	connectTimeout = time.Second
	// refreshTimeout is how long a dial waits for a lookup whose previous result is known.
	refreshTimeout = 50 * time.Millisecond
)

// resolver dials host names, and keeps a slow or failed name server from delaying a reconnection. An outdated
// IP address is harmless, because the handshake identifies the node. It is safe for concurrent use.
type resolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// results maps a host to the []string of its last successful lookup.
	results sync.Map
}

func (resolver *resolver) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, err := resolver.resolveHost(ctx, host)
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	for _, ipAddress := range ipAddresses {
		connection, dialErr := tcpdial.Dial(ctx, dialer, net.JoinHostPort(ipAddress, port))
		if dialErr == nil {
			return connection, nil
		}
		err = errors.Join(err, dialErr)
	}
	return nil, err
}

// resolveHost starts a lookup that may outlast the call, until ctx ends.
func (resolver *resolver) resolveHost(ctx context.Context, host string) (ipAddresses []string, err error) {
	var timeout <-chan time.Time
	if _, isKnown := resolver.results.Load(host); isKnown {
		timeout = time.After(refreshTimeout)
	}
	outcomes := resolver.lookups.DoChan(host, func() (any, error) {
		result, err := resolver.lookUpHost(ctx, host)
		if err == nil {
			resolver.results.Store(host, result)
		}
		return result, err
	})
	select {
	case outcome := <-outcomes:
		err = outcome.Err
	case <-timeout:
	}
	if result, isKnown := resolver.results.Load(host); isKnown {
		return result.([]string), nil
	}
	return nil, err
}
