package security

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// ClipToLoadableKeys returns the parts of spans that user may both read and write, or PERMISSION_DENIED if there are none.
func (policy *Policy) ClipToLoadableKeys(user string, spans []*pb.Span) ([]*pb.Span, *pb.Error) {
	granted := policy.users[user]
	if granted.level >= LevelAdmin {
		return spans, nil
	}
	loadable := newSpanSet(spans)
	for _, union := range []spanUnion{granted.read, granted.write} {
		loadable = loadable.subtract(loadable.subtract(keyspan.Merge(slices.Concat(union...))))
	}
	if len(loadable) == 0 {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no read and write permission on any of the keys", user)
	}
	return loadable.toMessages(), nil
}
