package workload

import (
	"math/rand/v2"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
)

// operation is a type of call.
type operation int

const (
	operationMessage operation = iota
	operationEdit
	operationDelete
	operationRangeDelete
	operationRead
	operationCount
)

var operationNames = [operationCount]string{"message", "edit", "delete", "range_delete", "read"}

const (
	// recentMessageCount is how far back edits, point deletes and trims reach.
	recentMessageCount = 200
	// maxSmallRangeMessageCount is the most messages that a small range delete covers.
	maxSmallRangeMessageCount = 20

	editsPerMessage   = 0.07
	deletesPerMessage = 0.04
	// The cumulative shares of the range deletes other than expiry. The rest offboard a tenant.
	trimShare, channelPurgeShare = 0.625, 0.975
)

// operationMix is the relative frequency of each operation.
type operationMix struct {
	weights     [operationCount]float64
	totalWeight float64
	callsPerRow float64
}

func newOperationMix(config Config) operationMix {
	var mix operationMix
	rowCount := 2 + config.CrossShardShare + editsPerMessage
	if config.HasOneRowCalls {
		rowCount = 1 + editsPerMessage
	} else if config.HasFullPosts {
		rowCount += 3 // The nonce, the author entry and the total.
	}
	mix.weights[operationMessage], mix.weights[operationEdit], mix.weights[operationDelete] = 1, editsPerMessage, deletesPerMessage
	if config.RowsPerRangeDelete > 0 {
		mix.weights[operationRangeDelete] = rowCount / float64(config.RowsPerRangeDelete)
	}
	if config.Profile == ProfileMessaging {
		mix.weights[operationRead] = config.ReadsPerWrite
	}
	mix.totalWeight = sumValues(mix.weights[:])
	mix.callsPerRow = mix.totalWeight / rowCount
	return mix
}

func (mix *operationMix) drawOperation(random *rand.Rand) operation {
	remaining := random.Float64() * mix.totalWeight
	for index, weight := range mix.weights {
		if remaining -= weight; remaining < 0 {
			return operation(index)
		}
	}
	return operationMessage
}

// request is one generated call. Its slices are valid until the generator's next request.
type request struct {
	operation operation
	tenant    *tenant
	// sessionID is zero without Shape.SessionCount.
	sessionID checker.SessionID
	// distantTenant is set if the last mutation is in another tenant.
	distantTenant *tenant
	// channel and sequence identify the message of operationMessage. operationRead also sets channel.
	channel  *channel
	sequence uint64
	rowCount int
	write    Write
	readType readType
	readSpan client.Span
}

// generator produces one seeded sequence of requests. The generators of a run share the population.
type generator struct {
	config     *Config
	population *population
	mix        operationMix
	random     *rand.Rand
	// firstSequence is the run's start time in microseconds, so that its messages follow those of earlier runs.
	firstSequence uint64
	// Both counters advance by stride, the number of generators.
	nextWriteID, nextExpiry, stride uint64

	buffer  []byte
	request request
}

func newGenerator(config *Config, population *population, startTime time.Time, index, count int) *generator {
	return &generator{
		config: config, population: population, mix: newOperationMix(*config),
		random:        rand.New(rand.NewPCG(config.Seed, uint64(config.GeneratorIndex)<<32|uint64(index))),
		firstSequence: uint64(startTime.UnixMicro()),
		nextWriteID:   uint64(startTime.UnixNano()) + uint64(index),
		nextExpiry:    uint64(index),
		stride:        uint64(count),
	}
}

func (generator *generator) generateRequest() *request {
	target := generator.population.drawChannel(generator.random)
	generator.buffer = generator.buffer[:0]
	generator.request = request{
		operation: generator.mix.drawOperation(generator.random),
		tenant:    generator.population.getTenant(target),
		sessionID: generator.drawSession(target),
		write:     Write{Mutations: generator.request.write.Mutations[:0], AbsentKeys: generator.request.write.AbsentKeys[:0]},
	}
	generator.nextWriteID += generator.stride
	switch generator.request.operation {
	case operationMessage:
		generator.generateMessage(target)
	case operationEdit:
		sequence := generator.drawRecentSequence(target)
		if commit := target.lastCommit.Load(); generator.config.HasConditionalEdits && commit != 0 {
			sequence, generator.request.write.IfTimestamp = target.lastSequence.Load(), client.Timestamp(commit)
		}
		generator.addPut(target, kindMessage, sequence, drawMessageSize(generator.random, generator.config.ValueBytes))
	case operationDelete:
		key := generator.keepBytes(generator.config.appendRowKey(generator.buffer, target, kindMessage, generator.drawRecentSequence(target)))
		generator.request.write.Mutations = append(generator.request.write.Mutations, Mutation{Key: key, IsDelete: true})
	case operationRangeDelete:
		generator.generateRangeDelete(target)
	default:
		generator.generateRead(target)
	}
	return &generator.request
}

// drawChance returns true with probability. Zero draws no number, so an unused option does not change a seed's requests.
func (generator *generator) drawChance(probability float64) bool {
	return probability > 0 && generator.random.Float64() < probability
}

// keepBytes takes the buffer after an append, and returns the appended part.
func (generator *generator) keepBytes(extended []byte) []byte {
	appended := extended[len(generator.buffer):len(extended):len(extended)]
	generator.buffer = extended
	return appended
}

func (generator *generator) addPut(target *channel, kind, sequence uint64, valueBytes int) {
	key := generator.keepBytes(generator.config.appendRowKey(generator.buffer, target, kind, sequence))
	value := generator.keepBytes(generator.config.appendValue(generator.buffer, generator.random, generator.nextWriteID, valueBytes))
	generator.request.write.Mutations = append(generator.request.write.Mutations, Mutation{Key: key, Value: value})
	generator.request.rowCount++
	if owner := generator.population.getTenant(target); !owner.isWritten.Load() {
		owner.isWritten.Store(true)
	}
}

func (generator *generator) drawRecentSequence(target *channel) uint64 {
	messageCount := uint64(target.messageCount.Load())
	age := uint64(generator.random.Float64() * float64(min(messageCount, recentMessageCount)))
	return generator.firstSequence + messageCount - age
}

func (generator *generator) generateMessage(target *channel) {
	request := &generator.request
	request.channel, request.sequence = target, generator.firstSequence+uint64(target.messageCount.Add(1))
	generator.addPut(target, kindMessage, request.sequence, drawMessageSize(generator.random, generator.config.ValueBytes))
	if generator.config.HasOneRowCalls {
		return
	}
	generator.addPut(target, kindIndex, generator.random.Uint64(), indexValueBytes)
	if generator.config.HasFullPosts {
		generator.completePost(target)
	}
	if generator.random.Float64() < generator.config.CrossShardShare {
		request.distantTenant = request.tenant.distant
		generator.addPut(&request.distantTenant.channels[0], kindMention, generator.nextWriteID, indexValueBytes)
	}
}

// completePost adds the other parts of the post in docs/data-modelling.md. A flag that is never set stands for the membership.
func (generator *generator) completePost(target *channel) {
	const authorCount, authorShift = 16, 56
	request := &generator.request
	generator.addPut(target, kindNonce, rand.NewPCG(generator.nextWriteID, 0).Uint64(), writeIDBytes) // A later run has other nonces.
	nonceKey := request.write.Mutations[len(request.write.Mutations)-1].Key
	generator.addPut(target, kindAuthor, generator.random.Uint64N(authorCount)<<authorShift|request.sequence, indexValueBytes)
	request.write.AbsentKeys = append(request.write.AbsentKeys, nonceKey, generator.keepBytes(appendKindKey(generator.buffer, target, kindArchived)))
	request.write.IncrementedKey = generator.keepBytes(appendKindKey(generator.buffer, target, kindTotal))
	request.rowCount++
}

func (generator *generator) generateRangeDelete(target *channel) {
	request := &generator.request
	choice, isTie := generator.random.Float64(), generator.random.Float64() < generator.config.TieShare
	expiryShare := generator.config.ExpiryShare
	isSmall := generator.drawChance(generator.config.SmallRangeDeleteShare)
	if isTie && (isSmall || choice >= expiryShare) {
		request.write.Cutoff = client.Timestamp(target.lastCommit.Load())
	}
	var span client.Span
	switch {
	case isSmall:
		position := generator.config.getMessagePosition(generator.drawRecentSequence(target))
		span.Start = appendPositionKey(nil, target, kindMessage, position)
		span.End = appendPositionKey(nil, target, kindMessage, position+1+generator.random.Uint64N(maxSmallRangeMessageCount))
	case choice < expiryShare:
		tenants := generator.population.ownTenants
		request.tenant = tenants[generator.nextExpiry%uint64(len(tenants))]
		generator.nextExpiry += generator.stride
		request.write.WrittenBefore = time.Now().Add(-generator.config.Retention)
		span = newTupleSpan(request.tenant.key)
	case choice < expiryShare+(1-expiryShare)*trimShare:
		lastSequence := generator.drawRecentSequence(target)
		if request.write.Cutoff != 0 {
			lastSequence = target.lastSequence.Load()
		}
		span.Start = appendKindKey(nil, target, kindMessage)
		span.End = appendPositionKey(nil, target, kindMessage, generator.config.getMessagePosition(lastSequence)+1)
	case choice < expiryShare+(1-expiryShare)*channelPurgeShare:
		span = newTupleSpan(appendChannelKey(nil, target))
	default:
		span = newTupleSpan(request.tenant.key)
	}
	request.write.RangeDeletes = []client.Span{span}
}
