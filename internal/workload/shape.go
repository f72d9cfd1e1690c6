package workload

import (
	"errors"
	"fmt"
	"time"
)

// Shape varies the profile's traffic. NewConfig sets that of ProfileMessaging.
type Shape struct {
	// Skew is the Zipf exponent of the traffic over tenants and over their channels. Zero is uniform.
	Skew float64
	// GetShare is the share of reads that get one recent message instead of a page.
	GetShare float64
	// PageRowCount is the row limit of a page.
	PageRowCount int
	// OlderPageShare is the share of pages that continue backwards from an earlier page of their channel.
	OlderPageShare float64
	// SessionCount, if positive, divides the calls among that many sessions, and makes each read a session read.
	SessionCount int
	// HasOneRowCalls omits a message's index row and cross-shard row.
	HasOneRowCalls bool
	// HasFullPosts gives each message a nonce, an author entry, an add to its channel's total, and two preconditions.
	HasFullPosts bool
	// KeyPaddingBytes is the length of a pseudorandom string that ends each key.
	KeyPaddingBytes int
	// HasRandomKeys orders a channel's messages by a hash of their sequence numbers.
	HasRandomKeys           bool
	HasIncompressibleValues bool
	// Text, unless it is empty, is the source of values, which are random excerpts of it.
	Text []byte
	// ExpiryShare is the share of range deletes that expire a tenant's old rows. The others select their target by its traffic.
	ExpiryShare float64
	// SmallRangeDeleteShare is the share of range deletes that remove a few of a channel's recent messages.
	SmallRangeDeleteShare float64
	// BurstFactor multiplies the rate during the last BurstDuration of each BurstPeriod.
	BurstFactor                float64
	BurstDuration, BurstPeriod time.Duration
}

func newMessagingShape() Shape {
	return Shape{Skew: 1, PageRowCount: 50, ExpiryShare: 0.6, BurstFactor: 1, BurstDuration: time.Second, BurstPeriod: 10 * time.Second}
}

func (shape *Shape) validateShape() error {
	const maxSkew, maxPageRowCount, maxKeyPaddingBytes, maxBurstFactor, maxSessionCount = 2, 10_000, 1000, 100, 100_000
	var burstError error
	if shape.BurstDuration <= 0 || shape.BurstDuration > shape.BurstPeriod {
		burstError = fmt.Errorf("burst duration is %v, expected a positive duration of at most the burst period %v",
			shape.BurstDuration, shape.BurstPeriod)
	}
	var postError error
	if shape.HasFullPosts && shape.HasOneRowCalls {
		postError = errors.New("full posts and one-row calls are both selected, expected at most one of them")
	}
	return errors.Join(burstError, postError,
		checkRange("skew", shape.Skew, 0, maxSkew),
		checkRange("get share", shape.GetShare, 0, 1),
		checkRange("page row count", shape.PageRowCount, 1, maxPageRowCount),
		checkRange("older page share", shape.OlderPageShare, 0, 1),
		checkRange("session count", shape.SessionCount, 0, maxSessionCount),
		checkRange("key padding", shape.KeyPaddingBytes, 0, maxKeyPaddingBytes),
		checkRange("expiry share", shape.ExpiryShare, 0, 1),
		checkRange("small range delete share", shape.SmallRangeDeleteShare, 0, 1),
		checkRange("burst factor", shape.BurstFactor, 1, maxBurstFactor))
}

// getRateFactor returns the multiple of the rate that is offered elapsed after the run's start.
func (shape *Shape) getRateFactor(elapsed time.Duration) float64 {
	if elapsed%shape.BurstPeriod >= shape.BurstPeriod-shape.BurstDuration {
		return shape.BurstFactor
	}
	return 1
}
