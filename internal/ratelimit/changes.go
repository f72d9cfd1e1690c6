package ratelimit

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

const (
	// SettingName is the directory setting that holds a pb.RateLimitList.
	// SettingName is the directory's setting with the limits.
	SettingName      = "rate_limits"
	maxRowsPerSecond = 1_000_000_000
)

func decodeLimits(encoded []byte) (*pb.RateLimitList, *pb.Error) {
	list := &pb.RateLimitList{}
	if err := list.UnmarshalVT(encoded); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNSPECIFIED, "decode the stored rate limits: %v", err)
	}
	return list, nil
}

// ListLimits returns the current limits or, while the directory is unavailable, those that the node enforces, marked as unconfirmed.
func (enforcer *Enforcer) ListLimits(done func(*pb.RateLimitList, *pb.Error)) {
	enforcer.options.Directory.SyncSetting(SettingName, func(syncFailure *pb.Error) {
		list, failure := decodeLimits(enforcer.options.Directory.GetSetting(SettingName))
		if failure == nil {
			list.IsUnconfirmed = syncFailure != nil
		}
		done(list, failure)
	})
}

// SetLimit stores a limit on behalf of user, and returns all limits.
func (enforcer *Enforcer) SetLimit(user string, request *pb.SetRateLimitRequest, done func(*pb.RateLimitList, *pb.Error)) {
	rate := request.Limit.GetRowsPerSecond()
	if rate < 1 || rate > maxRowsPerSecond {
		done(nil, pb.NewInvalidError("limit.rows_per_second is %d, expected 1 to %d", rate, maxRowsPerSecond))
		return
	}
	enforcer.replaceLimit(user, request.Limit.Span, request.Limit, request.Fence, done)
}

// RemoveLimit removes a limit on behalf of user, and returns the others.
func (enforcer *Enforcer) RemoveLimit(user string, request *pb.RemoveRateLimitRequest, done func(*pb.RateLimitList, *pb.Error)) {
	enforcer.replaceLimit(user, request.Span, nil, request.Fence, done)
}

// replaceLimit makes replacement, which may be nil, the limit of span.
func (enforcer *Enforcer) replaceLimit(user string, span *pb.Span, replacement *pb.RateLimit, fence *pb.Fence,
	done func(*pb.RateLimitList, *pb.Error),
) {
	if failure := span.Validate("span"); failure != nil {
		done(nil, failure)
		return
	}
	update := func(old []byte) ([]byte, *pb.Error) {
		list, failure := decodeLimits(old)
		if failure != nil {
			return nil, failure
		}
		list.Limits = slices.DeleteFunc(list.Limits, func(limit *pb.RateLimit) bool { return limit.Span.GetKeySpan().Equal(span.GetKeySpan()) })
		for _, other := range list.Limits {
			if other.Span.GetKeySpan().Overlaps(span.GetKeySpan()) {
				return nil, pb.NewInvalidError("span %s overlaps the rate limit of %s, expected an equal or disjoint span",
					span.GetKeySpan(), other.Span.GetKeySpan())
			}
		}
		if replacement != nil {
			list.Limits = append(list.Limits, replacement)
			slices.SortFunc(list.Limits, func(left, right *pb.RateLimit) int { return bytes.Compare(left.Span.Start, right.Span.Start) })
		}
		encoded, _ := list.MarshalVT() // Encoding into an exactly sized buffer cannot fail.
		return encoded, nil
	}
	// The directory keeps the object's name after the limit's removal, so that holds no key.
	change := &directory.Change{Fence: fence, Object: fmt.Sprintf("the rate limit with the start key hash %016x", xxhash.Sum64(span.Start))}
	enforcer.options.Directory.ChangeSetting(SettingName, user, change, update, func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		done(decodeLimits(enforcer.options.Directory.GetSetting(SettingName)))
	})
}
