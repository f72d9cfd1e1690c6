package leadership

import (
	"encoding/csv"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/placement"
)

// The model runs one Controller per node against a fluid load. A node sees its peers' states of the previous tick.
// A loop's utilization is fitted to 120 machines, whose median was 31, 49 and 83% at 1, 2.1 and 5 times normalRequestRate.
const (
	tickInterval   = liveness.HeartbeatInterval
	ticksPerSecond = int(time.Second / tickInterval)
	// normalRequestRate is a node's part of the normal load.
	normalRequestRate                       = 4000
	leaderWork, followerWork, workExponent  = 0.22, 0.05, 0.62
	stealInterval, utilizationNoise         = 5 * time.Second, 0.15
	promptTickCount, promptPlanTickInterval = 30, 3
)

type modelShard struct {
	Shard
	// weight is the request rate at the normal load. Shard.RequestRate is the leader's estimate.
	weight float64
}

type modelNode struct {
	Node
	controller Controller
	// published is what the peers know.
	published Node
	peers     []identity.NodeID
	shards    []*modelShard
	// stolenShares has one value per stealInterval.
	stolenShares                     []float64
	stolenShare, utilization, intake float64
	// workerCost is the share of the workers that normalRequestRate takes.
	workerCost           float64
	remainingPromptTicks int
}

type model struct {
	random       *rand.Rand
	nodes        []*modelNode
	cells        placement.CellIndex
	hasPrimaries bool
	hintCount    float64
	tickCount    int
	// loadFactor multiplies the normal load.
	loadFactor float64
	totals     modelTotals
}

// modelTotals are sums since the last call of measure. All but transferCount are weighted by requests.
type modelTotals struct {
	transferCount, requestCount, stolenShare, starvedCount, saturatedCount, concentratedCount float64
}

// readStolenShares returns the share of each 5 s that the hosts took from each of 120 machines.
func readStolenShares(t *testing.T) (series [][]float64) {
	file, err := os.Open("testdata/steal.csv")
	require.NoError(t, err)
	defer file.Close()
	reader := csv.NewReader(file)
	reader.FieldsPerRecord = -1
	rows, err := reader.ReadAll()
	require.NoError(t, err)
	for _, row := range rows {
		var shares []float64
		for _, field := range row {
			percentage, err := strconv.ParseFloat(field, 64)
			require.NoError(t, err)
			shares = append(shares, percentage/100)
		}
		series = append(series, shares)
	}
	return series
}

// newModel returns an idle cluster just after a pre-split, with cells of three nodes and each shard on a random voter.
func newModel(nodeCount, shardsPerNode int, stolenShares [][]float64) *model {
	model := &model{random: rand.New(rand.NewPCG(1, 0)), hasPrimaries: true}
	var layout placement.Layout
	for index := range nodeCount {
		node := &modelNode{Node: Node{ID: identity.NodeID(index + 1), LeaderLoad: placement.LeaderLoad{Capacity: 4}}, stolenShares: []float64{0}}
		if stolenShares != nil {
			node.stolenShares = stolenShares[index]
		}
		if model.nodes = append(model.nodes, node); index%3 == 0 {
			layout.Cells = append(layout.Cells, placement.Copyset{node.ID, node.ID + 1, node.ID + 2})
		}
	}
	model.cells = layout.IndexCells()
	peers, cellCount := map[identity.NodeID]map[identity.NodeID]bool{}, len(layout.Cells)
	for index := range nodeCount * shardsPerNode {
		distance := []int{1, cellCount - 1, 7, 7*cellCount - 7}[model.random.IntN(4)]
		linked, omitted := layout.Cells[(index+distance)%cellCount], model.random.IntN(3)
		voters := slices.Concat(layout.Cells[index%cellCount], linked[:omitted], linked[omitted+1:])
		slices.Sort(voters)
		// Placement evens out the nodes' requests, so larger shards differ less.
		sigma := min(1, math.Sqrt(float64(shardsPerNode))/8)
		shard := &modelShard{
			Shard:  Shard{ID: identity.ShardID(index + 2), Voters: voters, IsNew: true},
			weight: normalRequestRate / float64(shardsPerNode) * math.Exp(sigma*model.random.NormFloat64()-sigma*sigma/2),
		}
		model.getNode(voters[model.random.IntN(len(voters))]).addShard(shard)
		for _, voter := range voters {
			if peers[voter] == nil {
				peers[voter] = map[identity.NodeID]bool{}
			}
			for _, peer := range voters {
				peers[voter][peer] = true
			}
		}
	}
	for _, node := range model.nodes {
		delete(peers[node.ID], node.ID)
		node.peers = slices.Sorted(maps.Keys(peers[node.ID]))
	}
	return model
}

func (model *model) getNode(id identity.NodeID) *modelNode { return model.nodes[id-1] }

func (node *modelNode) addShard(shard *modelShard) {
	node.shards = append(node.shards, shard)
	node.Add(1, shard.RequestRate)
	shard.Candidates = shard.Voters.Replace(node.ID, 0)
}

func (node *modelNode) removeShard(shard *modelShard) {
	node.shards = slices.DeleteFunc(node.shards, func(other *modelShard) bool { return other == shard })
	node.Add(-1, shard.RequestRate)
}

func (node *modelNode) getState() Node {
	state := node.Node
	state.LeaderReport = node.controller.GetReport()
	return state
}

func (model *model) getView(node *modelNode) View {
	return View{NodeID: node.ID, Cells: model.cells, HasPrimaries: model.hasPrimaries, HintCount: model.hintCount, GetNode: func(id identity.NodeID) Node {
		if id == node.ID {
			return node.getState()
		} else if id == 0 {
			return Node{}
		}
		return model.getNode(id).published
	}}
}

func (model *model) getRequestRate(node *modelNode) (rate float64) {
	for _, shard := range node.shards {
		rate += model.loadFactor * shard.weight
	}
	return rate
}

func (model *model) getPeerStolenShare(node *modelNode) (highest float64) {
	for _, id := range node.peers {
		highest = max(highest, model.getNode(id).published.StolenShare)
	}
	return highest
}

func (model *model) updateController(node *modelNode) {
	if node.controller.Update(time.Duration(model.tickCount)*tickInterval, model.getView(node)) {
		node.remainingPromptTicks = promptTickCount
	}
}

func (model *model) runTick() {
	model.tickCount++
	for _, node := range model.nodes {
		rate, totals := model.getRequestRate(node), &model.totals
		node.stolenShare = node.stolenShares[model.tickCount/int(stealInterval/tickInterval)%len(node.stolenShares)]
		work := leaderWork*math.Pow(rate/normalRequestRate, workExponent) + followerWork*math.Pow(model.loadFactor, workExponent)
		node.utilization = work / (1 - node.stolenShare)
		node.controller.AddSample(liveness.Sample{
			Duration: tickInterval, StolenShare: node.stolenShare, PeerStolenShare: model.getPeerStolenShare(node),
			WorkerUtilization: min(1, node.workerCost*rate/normalRequestRate),
			Utilization:       min(1, node.utilization*(1+utilizationNoise*model.random.NormFloat64())),
		}, rate/max(node.RequestRate, 300))
		model.updateController(node)
		totals.requestCount, totals.stolenShare = totals.requestCount+rate, totals.stolenShare+rate*node.stolenShare
		if node.stolenShare > 0.3 {
			totals.starvedCount += rate
		}
		if node.utilization > 0.9 {
			totals.saturatedCount += rate
		}
		if node.controller.GetPrimary() == node.ID {
			totals.concentratedCount += rate
		}
	}
	for _, node := range model.nodes {
		node.published = node.getState()
	}
	for index, node := range model.nodes {
		isPrompt := node.remainingPromptTicks > 0 && node.remainingPromptTicks%promptPlanTickInterval == 0
		isPeriodic := (model.tickCount+index)%ticksPerSecond == 0
		node.remainingPromptTicks = max(0, node.remainingPromptTicks-1)
		if isPeriodic {
			model.measureRates(node)
		}
		if isPeriodic || isPrompt {
			model.transferShards(node, isPrompt)
		}
	}
}

// measureRates is a moving average of five samples with Poisson noise.
func (model *model) measureRates(node *modelNode) {
	node.RequestRate, node.intake = 0, 0
	for _, shard := range node.shards {
		rate := model.loadFactor * shard.weight
		shard.RequestRate += (max(0, rate+math.Sqrt(rate)*model.random.NormFloat64()) - shard.RequestRate) / 5
		shard.IsNew = shard.IsNew && model.tickCount < 60*ticksPerSecond
		node.RequestRate += shard.RequestRate
	}
}

func (model *model) transferShards(source *modelNode, isPrompt bool) {
	shards, shardsByID := make([]Shard, len(source.shards)), map[identity.ShardID]*modelShard{}
	for index, shard := range source.shards {
		shards[index], shardsByID[shard.ID] = shard.Shard, shard
	}
	transfers := source.controller.PlanTransfers(model.getView(source), source.peers, shards, isPrompt)
	for _, id := range source.peers {
		var offer []Shard
		for _, transfer := range transfers {
			if transfer.Target == id {
				offer = append(offer, shardsByID[transfer.ShardID].Shard)
			}
		}
		if len(offer) == 0 {
			continue
		}
		target, state := model.getNode(id), source.published
		state.LeaderLoad = source.LeaderLoad
		model.updateController(target)
		maxRequestRate := max(300, model.loadFactor*normalRequestRate/2) - target.intake
		for _, transfer := range target.controller.AcceptOffer(model.getView(target), target.peers, state, offer, maxRequestRate) {
			shard := shardsByID[transfer.ShardID]
			shard.IsNew, target.intake = false, target.intake+shard.RequestRate
			source.removeShard(shard)
			source.controller.RecordTransfer(-transfer.Utilization)
			target.addShard(shard)
			model.totals.transferCount++
		}
	}
}

// modelResult has transfers per second, and shares of the requests.
type modelResult struct {
	transferRate, stolenShare, starvedShare, saturatedShare, concentratedShare float64
}

func (model *model) measure(loadFactor float64, duration time.Duration) modelResult {
	model.loadFactor, model.totals = loadFactor, modelTotals{}
	for range duration / tickInterval {
		model.runTick()
	}
	totals, count := model.totals, max(model.totals.requestCount, 1)
	return modelResult{
		totals.transferCount / duration.Seconds(), totals.stolenShare / count, totals.starvedCount / count,
		totals.saturatedCount / count, totals.concentratedCount / count,
	}
}
