package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/tuple"
)

const (
	maxChannelShare  = 0.005
	meanChannelCount = 8
)

type tenant struct {
	key      []byte
	channels []channel
	// distant is the tenant half the key space away, which receives this one's cross-shard rows.
	distant *tenant
	// checkRank orders the tenants for sampling: the checker covers those below a threshold.
	checkRank uint32
	isWritten atomic.Bool
}

// channel has no pointers, so that the garbage collector skips the channels.
type channel struct {
	// key is the tuple (tenant, channel).
	key          [channelKeyBytes]byte
	tenantNumber uint32
	// messageCount is the number of messages sent in this run.
	messageCount atomic.Uint32
	// lastSequence and lastCommit describe a recently acknowledged message, or are zero.
	lastSequence, lastCommit atomic.Uint64
	// olderPagePosition is the exclusive end of the next older page, or zero if none is known.
	olderPagePosition atomic.Uint64
}

// population is the tenants and their share of the traffic. It does not depend on the seed, so
// that one set of split keys fits every run.
type population struct {
	// tenants and channels are in key order, and include those of other generators.
	tenants  []tenant
	channels []channel
	shares   []float64
	// ownTenants is in key order.
	ownTenants []*tenant
	hottest    *tenant
	// aliases draws from the own tenants' channels in constant time (Walker's alias method).
	aliases []alias
}

type alias struct {
	probability        float32
	primary, secondary uint32
}

func newPopulation(config Config) *population {
	random := rand.New(rand.NewPCG(0, 0))
	// numbers lists the tenants from the hottest to the coldest.
	numbers := random.Perm(config.TenantCount)
	ranks, channelCounts := make([]int, len(numbers)), make([]int, len(numbers))
	totalCount := 0
	for rank, number := range numbers {
		ranks[number], channelCounts[number] = rank, meanChannelCount
		if rank > 0 {
			channelCounts[number] += random.IntN(meanChannelCount+1) - meanChannelCount/2
		}
		totalCount += channelCounts[number]
	}

	result := &population{tenants: make([]tenant, len(numbers)), channels: make([]channel, totalCount)}
	offsets := make([]int, len(numbers)+1)
	for number, count := range channelCounts {
		owner := &result.tenants[number]
		offsets[number+1] = offsets[number] + count
		owner.key, owner.channels = getTenantKey(number), result.channels[offsets[number]:offsets[number+1]]
		owner.checkRank = 1 + random.Uint32N(math.MaxUint32-1)
		var harmonicSum float64
		for index := range count {
			harmonicSum += 1 / math.Pow(float64(index+1), config.Skew)
		}
		for index := range count {
			owner.channels[index].tenantNumber = uint32(number)
			tuple.AppendUint(append(owner.channels[index].key[:0], owner.key...), uint64(index+1))
			result.shares = append(result.shares, 1/(math.Pow(float64((ranks[number]+1)*(index+1)), config.Skew)*harmonicSum))
		}
	}
	capShares(result.shares, max(maxChannelShare, 1/float64(totalCount)))
	if hotShare := config.HotChannelShare; hotShare > 0 {
		hotIndex := offsets[numbers[0]]
		scale := (1 - hotShare) / (1 - result.shares[hotIndex])
		for index := range result.shares {
			result.shares[index] *= scale
		}
		result.shares[hotIndex] = hotShare
	}
	result.selectOwnTenants(config, numbers, offsets)
	return result
}

// capShares scales weights to a sum of 1, with none above limit.
func capShares(weights []float64, limit float64) {
	descending := slices.Clone(weights)
	slices.Sort(descending)
	slices.Reverse(descending)
	uncappedWeight, uncappedShare := sumValues(weights), 1.0
	for _, weight := range descending[:len(descending)-1] {
		if weight*uncappedShare/uncappedWeight <= limit {
			break
		}
		uncappedWeight, uncappedShare = uncappedWeight-weight, uncappedShare-limit
	}
	for index, weight := range weights {
		weights[index] = min(limit, weight*uncappedShare/uncappedWeight)
	}
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// selectOwnTenants gives each tenant, hottest first, to the generator with the least traffic.
func (population *population) selectOwnTenants(config Config, numbers, offsets []int) {
	loads := make([]float64, config.GeneratorCount)
	var ownNumbers []int
	for rank, number := range numbers {
		generator := rank
		if rank >= len(loads) {
			generator = slices.Index(loads, slices.Min(loads))
		}
		loads[generator] += sumValues(population.shares[offsets[number]:offsets[number+1]])
		if generator == config.GeneratorIndex {
			ownNumbers = append(ownNumbers, number)
		}
	}
	population.hottest = &population.tenants[ownNumbers[0]]
	population.hottest.checkRank = 0
	slices.Sort(ownNumbers)
	var channelIndexes []uint32
	for index, number := range ownNumbers {
		owner := &population.tenants[number]
		owner.distant = &population.tenants[ownNumbers[(index+len(ownNumbers)/2)%len(ownNumbers)]]
		population.ownTenants = append(population.ownTenants, owner)
		for channelIndex := offsets[number]; channelIndex < offsets[number+1]; channelIndex++ {
			channelIndexes = append(channelIndexes, uint32(channelIndex))
		}
	}
	population.buildAliases(channelIndexes, loads[config.GeneratorIndex])
}

func (population *population) buildAliases(channelIndexes []uint32, totalShare float64) {
	population.aliases = make([]alias, len(channelIndexes))
	masses := make([]float64, len(channelIndexes))
	var small, large []int
	for index, channelIndex := range channelIndexes {
		population.aliases[index] = alias{1, channelIndex, channelIndex}
		masses[index] = population.shares[channelIndex] / totalShare * float64(len(channelIndexes))
		if masses[index] < 1 {
			small = append(small, index)
		} else {
			large = append(large, index)
		}
	}
	for len(small) > 0 && len(large) > 0 {
		receiver, donor := small[0], large[0]
		small = small[1:]
		population.aliases[receiver] = alias{float32(masses[receiver]), channelIndexes[receiver], channelIndexes[donor]}
		if masses[donor] -= 1 - masses[receiver]; masses[donor] < 1 {
			small, large = append(small, donor), large[1:]
		}
	}
}

func (population *population) getTenant(target *channel) *tenant {
	return &population.tenants[target.tenantNumber]
}

// findTenant returns the tenant of key, or nil.
func (population *population) findTenant(key []byte) *tenant {
	if number, found := parseTenantNumber(string(key)); found && number < len(population.tenants) {
		return &population.tenants[number]
	}
	return nil
}

// drawChannel picks one of the own tenants' channels in proportion to its traffic.
func (population *population) drawChannel(random *rand.Rand) *channel {
	entry := population.aliases[random.IntN(len(population.aliases))]
	if random.Float32() < entry.probability {
		return &population.channels[entry.primary]
	}
	return &population.channels[entry.secondary]
}

// GetSplitKeys returns the boundaries of up to shardCount shards with similar traffic. They lie
// between channels, and one lies within the hottest tenant.
func GetSplitKeys(config Config, shardCount int) [][]byte {
	if shardCount < 2 {
		return nil
	}
	config.GeneratorIndex, config.GeneratorCount = 0, 1
	population := newPopulation(config)
	var boundaries []int
	hottestIndex, precedingShare := 0, 0.0
	for index, share := range population.shares {
		if &population.channels[index] == &population.hottest.channels[meanChannelCount/2] {
			hottestIndex = index
		}
		if len(boundaries) < shardCount-1 && precedingShare >= float64(len(boundaries)+1)/float64(shardCount) {
			boundaries = append(boundaries, index)
		}
		precedingShare += share
	}
	// The boundary nearest to the middle of the hottest tenant moves there.
	if next, found := slices.BinarySearch(boundaries, hottestIndex); !found && len(boundaries) > 0 {
		if next == len(boundaries) || (next > 0 && hottestIndex-boundaries[next-1] < boundaries[next]-hottestIndex) {
			next--
		}
		boundaries[next] = hottestIndex
	}
	keys := make([][]byte, len(boundaries))
	for index, channelIndex := range boundaries {
		keys[index] = appendChannelKey(nil, &population.channels[channelIndex])
	}
	return keys
}

// GetSpan returns the span of every key that a workload writes.
func GetSpan() client.Span {
	key := getTenantKey(0)
	return client.NewPrefixSpan(key[:1+len(tenantNamePrefix)])
}
