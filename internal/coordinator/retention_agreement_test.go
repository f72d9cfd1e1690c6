package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestShardsAroundALostOneAgreeOnlyAboutThePoliciesThatReachBoth(t *testing.T) {
	makePolicies := func(bounds ...string) (policies []*pb.RetentionPolicy) {
		for _, id := range bounds {
			policies = append(policies, &pb.RetentionPolicy{Id: id, Span: &pb.Span{Start: []byte(id[:1]), End: []byte(id[1:])}})
		}
		return policies
	}
	findPolicyID := func(left, right []*pb.RetentionPolicy) string {
		bounds := map[string]boundPolicies{"g": {left: left, hasLeft: true}, "p": {right: right, hasRight: true}}
		joinBounds(bounds, keyspan.Span{Start: []byte("g"), End: []byte("p")})
		return findSplitPolicy(bounds).GetId()
	}
	assert.Empty(t, findPolicyID(makePolicies("az", "cp"), makePolicies("az")))
	assert.Empty(t, findPolicyID(makePolicies("az"), makePolicies("az", "gs")))
	assert.Equal(t, "cs", findPolicyID(makePolicies("az", "cs"), makePolicies("az")))
	assert.Equal(t, "cs", findPolicyID(makePolicies("az"), makePolicies("az", "cs")))
}
