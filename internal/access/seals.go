package access

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// AdmitSealChange fails unless user may seal and unseal span. Otherwise revocations wait for the call of release.
func (gate *Gate) AdmitSealChange(user string, span keyspan.Span) (release func(), failure *pb.Error) {
	if isUnrestricted(user) {
		return func() {}, nil
	}
	policy, failure := gate.GetPolicy(user)
	if failure == nil {
		failure = policy.AuthorizeSeal(user, span)
	}
	if failure != nil {
		return nil, failure
	}
	admitting := gate.current.Load()
	admitting.unansweredCount.Add(1)
	return func() { admitting.unansweredCount.Add(-1) }, nil
}
