// Package tcpdial opens a TCP connection soon after a path that drops packets has recovered.
package tcpdial

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// attemptInterval separates two attempts. The kernel would repeat a SYN only after a second, and then ever more slowly.
	attemptInterval = 200 * time.Millisecond
	// attemptTimeout ends each attempt but the first, which alone must outlast a slow lookup or round trip.
	attemptTimeout = time.Second
)

// Dial returns the first connection or error of overlapping attempts. It lasts until ctx ends if no packet returns.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return runAttempts(ctx, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) })
}

func runAttempts(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, finished := make(chan result), make(chan struct{})
	defer close(finished)
	deliverResult := func(connection net.Conn, err error) {
		select {
		case results <- result{connection, err}:
		case <-finished:
			if err == nil {
				_ = connection.Close() // Nothing was sent.
			}
		}
	}
	go func() { deliverResult(connect(ctx)) }()
	ticker := time.NewTicker(attemptInterval)
	defer ticker.Stop()
	for {
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ticker.C:
		}
		go func() {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
			defer cancelAttempt()
			connection, err := connect(attemptContext)
			var networkError net.Error
			if !errors.As(err, &networkError) || !networkError.Timeout() {
				deliverResult(connection, err)
			}
		}()
	}
}
