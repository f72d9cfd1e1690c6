package probe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// Pattern is a sequence of messages and syncs among a client and the five voters of a random server.
type Pattern int

// The patterns.
const (
	Echo Pattern = iota
	QuorumEcho
	ConfirmedPage
	QuorumSync
	FastestCommit
	FixedCommit
	PatternCount
)

var patterns = [PatternCount]struct {
	description string
	kind        requestKind
	// A pattern without a leader calls all voters, and waits for a majority.
	hasLeader bool
}{
	Echo:          {"Echo", kindEcho, true},
	QuorumEcho:    {"Read: the fastest three of five echo", kindEcho, false},
	ConfirmedPage: {"Read: the leader, after two fixed followers", kindConfirmedPage, true},
	QuorumSync:    {"Write: the fastest three of five sync", kindSync, false},
	FastestCommit: {"Write: the leader and its fastest two followers sync", kindFastestCommit, true},
	FixedCommit:   {"Write: the leader and two fixed followers sync", kindFixedCommit, true},
}

// String describes the pattern.
func (pattern Pattern) String() string { return patterns[pattern].description }

// Samples holds the latencies of each pattern in ms. A probe without an answer counts as Timeout.
type Samples [PatternCount][]float64

// Client probes a set of servers.
type Client struct{ peers []*peer }

// Dial returns a client once every server has answered through its followers. The connections end with ctx.
func Dial(ctx context.Context, addresses []string) (*Client, error) {
	client := &Client{newPeers(ctx, addresses)}
	if !callPeers(client.peers, kindFastestCommit)(len(addresses)) {
		return nil, fmt.Errorf("not all of the probe servers %v answered within %v", addresses, Timeout)
	}
	return client, nil
}

func (client *Client) sendProbe(pattern Pattern) time.Duration {
	startTime, targets := time.Now(), getVoters(client.peers, rand.IntN(len(client.peers)))
	if patterns[pattern].hasLeader {
		targets = targets[:1]
	}
	callPeers(targets, patterns[pattern].kind)(len(targets)/2 + 1)
	return time.Since(startTime)
}

// CollectSamples starts each pattern probesPerSecond times a second, as a Poisson process, until ctx ends.
// It does not wait for replies, so a stall of a server counts for every probe that it delays.
func (client *Client) CollectSamples(ctx context.Context, probesPerSecond float64) (samples Samples) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for pattern := Echo; ctx.Err() == nil; pattern = (pattern + 1) % PatternCount {
		group.Go(func() {
			latency := client.sendProbe(pattern)
			mutex.Lock()
			defer mutex.Unlock()
			samples[pattern] = append(samples[pattern], latency.Seconds()*1000)
		})
		time.Sleep(time.Duration(rand.ExpFloat64() / probesPerSecond / float64(PatternCount) * float64(time.Second)))
	}
	group.Wait()
	return samples
}
