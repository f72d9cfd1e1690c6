package access

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// AdmitSealChange fails unless user may seal and unseal spans. Otherwise revocations wait for the call of release.
func (gate *Gate) AdmitSealChange(user string, spans []*pb.Span) (release func(), failure *pb.Error) {
	if isUnrestricted(user) {
		return func() {}, nil
	}
	policy, failure := gate.GetPolicy(user)
	for index := 0; index < len(spans) && failure == nil; index++ {
		failure = policy.AuthorizeSeal(user, spans[index].GetKeySpan())
	}
	if failure != nil {
		return nil, failure
	}
	admitting := gate.current.Load()
	admitting.unansweredCount.Add(1)
	return func() { admitting.unansweredCount.Add(-1) }, nil
}
