package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/retention"
)

func TestOneUsersPoliciesBlockNoOtherUser(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.budgets.SealBytes = 2, 4<<10 })
	gateway := scenario.machines[0]
	for _, name := range []string{"a", "b", "c", "d"} {
		require.Nil(t, scenario.runOnGate(gateway, (&user{name: name}).grantRole))
	}
	require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
	setPolicy := func(user string, span *pb.Span) *pb.Error {
		return scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Purges.Seals.IssueSealFence([]*pb.Span{span}, func(fence *pb.Fence, _ *pb.Error) {
				change := retention.Change{User: user, Request: &pb.ChangeRetentionRequest{Span: span, Fence: fence}}
				gateway.node.Purges.Retention.ChangePolicy(change, func(_ *pb.ChangeRetentionResponse, failure *pb.Error) { done(failure) })
			})
		})
	}
	makeSpan := func(index int) *pb.Span {
		return pb.NewSpan(keyspan.FromPrefix(fmt.Appendf(makeKey(8), "/%04d/", index)))
	}
	policyCount := 0
	for ; setPolicy("a", makeSpan(policyCount)) == nil; policyCount++ {
		require.Less(t, policyCount, 1000)
	}
	scenario.runFor(2 * time.Second)
	require.ErrorContains(t, setPolicy("a", makeSpan(policyCount)), "that --memory leaves them")

	assert.Nil(t, setPolicy("a", makeSpan(0)), "a replacement")
	assert.Nil(t, setPolicy("b", makeKeySpan(7, 8)), "a policy in the full shard")
	assert.Nil(t, setPolicy("c", makeKeySpan(1, 7)), "a policy whose home is the other shard")
	offboarding := scenario.makeSealedPurge("", 9)
	offboarding.Purge.Principal = "admin"
	assert.Nil(t, scenario.serveWrite(gateway, offboarding).Error)

	changeSeal := func(user, name string, isRemoval bool) *pb.Error {
		request := scenario.newSealRequest(makeKeySpan(7, 8))
		request.Name = name
		return scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			changeSealWithFence(gateway.node, user, request, isRemoval, func(_ *pb.SealResponse, failure *pb.Error) { done(failure) })
		})
	}
	for index := range 20 {
		require.Nil(t, changeSeal("d", "job", false), "seal %d of a user who has removed all earlier ones", index)
		require.Nil(t, changeSeal("d", "job", true))
	}
	for index := range 20 {
		require.Nil(t, changeSeal("d", "first", false), "repetition %d of a user's only seal", index)
	}
	require.ErrorContains(t, cmp.Or(changeSeal("d", "second", false), changeSeal("d", "third", false)), "that --memory leaves them")
}
