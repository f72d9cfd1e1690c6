package access

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// AdmitSealChange fails unless user may seal and unseal spans. Otherwise revocations wait for the call of release.
func (gate *Gate) AdmitSealChange(user string, spans []*pb.Span) (release func(), failure *pb.Error) {
	return gate.admitCall(user, func(policy *security.Policy) (denial *pb.Error) {
		for index := 0; index < len(spans) && denial == nil; index++ {
			denial = policy.AuthorizeSeal(user, spans[index].GetKeySpan())
		}
		return denial
	})
}
