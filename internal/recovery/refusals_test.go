package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestLossThatTheOperatorHasNotConfirmedFoundsNoSuccessor(t *testing.T) {
	model := newProtocolModel(1)
	operator := model.newOperator(deliverAlways)
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	sendRequest := operator.SendRequest
	operator.SendRequest = func(addresses []string, request *Request) []*Report {
		reports := sendRequest(addresses, request)
		for _, report := range reports {
			report.HasLostData = report.NodeId == 3
		}
		return reports
	}
	_, err = operator.FoundSuccessor(survey, 2)
	require.ErrorContains(t, err, "node 3 has found a loss of data")
	require.Zero(t, model.countLargestSuccessor())

	survey, err = operator.SurveyCluster()
	require.NoError(t, err)
	_, err = operator.FoundSuccessor(survey, 3)
	require.NoError(t, err)
	require.Equal(t, 5, model.countLargestSuccessor())
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	survey, err := newProtocolModel(1).newOperator(deliverAlways).SurveyCluster()
	require.NoError(t, err)
	valid := &Request{ClusterId: 1, Plan: survey.Preview}
	valid.Plan.SuccessorId = 2
	require.NoError(t, ValidateRequest(valid))
	for name, corruptRequest := range map[string]func(*Request){
		"freeze and unfreeze": func(request *Request) { request.Plan, request.Freeze, request.Unfreeze = nil, true, true },
		"freeze and plan":     func(request *Request) { request.Freeze = true },
		"other predecessor":   func(request *Request) { request.ClusterId = 3 },
		"no successor":        func(request *Request) { request.Plan.SuccessorId = 0 },
		"same cluster":        func(request *Request) { request.Plan.SuccessorId = 1 },
		"no directory":        func(request *Request) { request.Plan.Shards = request.Plan.Shards[1:] },
		"no descriptor":       func(request *Request) { request.Plan.Shards[1].Shard = nil },
		"gap":                 func(request *Request) { request.Plan.Shards[1].Shard.Start = []byte{0} },
	} {
		request := proto.CloneOf(valid)
		corruptRequest(request)
		require.Error(t, ValidateRequest(request), name)
	}
}
