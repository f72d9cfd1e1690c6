package admission

// quantum is the cost that a flow may take in one turn.
const quantum = 4

// maxSpareCount limits the flows, and the entries, that a Queue keeps for reuse.
const maxSpareCount = 4096

// Queue is a tree of flows. Each value has a path, such as its user, connection and key prefixes. The flows below one parent
// get equal costs by deficit round robin, and the values of one path keep their order. All paths of a Queue have the same length.
// The zero value is empty. It must not be copied after its first use.
type Queue[Value any] struct {
	root  flow[Value]
	flows map[flowKey[Value]]*flow[Value]
	count int

	spareFlows   []*flow[Value]
	spareEntries []*entry[Value]
}

type flowKey[Value any] struct {
	parent *flow[Value]
	hash   uint64
}

// flow exists while a value is queued below it.
type flow[Value any] struct {
	flowKey[Value]
	// next and previous form the ring of the parent's children.
	next, previous *flow[Value]
	// current is the child whose turn it is. longest is the costliest child as of the last push to any, or nil.
	current, longest *flow[Value]
	childCount       int
	// first and last list the values of a flow without children.
	first, last *entry[Value]
	// cost is the sum of the queued values, and balance what the flow may still take in its turn.
	cost, balance int64
}

type entry[Value any] struct {
	value Value
	cost  int64
	next  *entry[Value]
}

// GetCount returns the number of values.
func (queue *Queue[Value]) GetCount() int { return queue.count }

// GetCost returns the sum of their costs.
func (queue *Queue[Value]) GetCost() int64 { return queue.root.cost }

// CountGrandchildren returns the number of distinct first two elements among the paths.
func (queue *Queue[Value]) CountGrandchildren() (count int) {
	child := queue.root.current
	for range queue.root.childCount {
		count, child = count+child.childCount, child.next
	}
	return count
}

// PushValue adds value. cost is positive.
func (queue *Queue[Value]) PushValue(value Value, cost int64, path ...uint64) {
	owner := &queue.root
	owner.cost += cost
	for _, hash := range path {
		child := queue.findOrAddChild(owner, hash)
		if child.cost += cost; owner.longest == nil || child.cost > owner.longest.cost {
			owner.longest = child
		}
		owner = child
	}
	added := takeSpare(&queue.spareEntries)
	if *added = (entry[Value]{value: value, cost: cost}); owner.last == nil {
		owner.first = added
	} else {
		owner.last.next = added
	}
	owner.last = added
	queue.count++
}

func (queue *Queue[Value]) findOrAddChild(parent *flow[Value], hash uint64) *flow[Value] {
	// An only child is not in the map, which spares most requests of distinct tenants its cost.
	if only := parent.current; parent.childCount == 1 && only.hash == hash {
		return only
	} else if parent.childCount == 1 {
		if queue.flows == nil {
			queue.flows = map[flowKey[Value]]*flow[Value]{}
		}
		queue.flows[only.flowKey] = only
	} else if parent.childCount > 1 {
		if found := queue.flows[flowKey[Value]{parent, hash}]; found != nil {
			return found
		}
	}
	added := takeSpare(&queue.spareFlows)
	*added = flow[Value]{flowKey: flowKey[Value]{parent, hash}, balance: quantum}
	if parent.childCount++; parent.childCount == 1 {
		added.next, added.previous, parent.current = added, added, added
		return added
	}
	added.next, added.previous = parent.current, parent.current.previous
	added.next.previous, added.previous.next = added, added
	queue.flows[added.flowKey] = added
	return added
}

// findNextFlow returns the flow whose first value has its turn. The queue is not empty.
func (queue *Queue[Value]) findNextFlow() *flow[Value] {
	owner := &queue.root
	for owner.childCount > 0 {
		if owner.childCount == 1 {
			owner.current.balance = quantum
		}
		for owner.current.balance <= 0 {
			owner.current.balance += quantum
			owner.current = owner.current.next
		}
		owner = owner.current
	}
	return owner
}

// PeekNext returns the result of the following PopNext.
func (queue *Queue[Value]) PeekNext() Value { return queue.findNextFlow().first.value }

// PopNext removes the value that has its turn. The queue is not empty.
func (queue *Queue[Value]) PopNext() Value {
	owner := queue.findNextFlow()
	for charged := owner; charged.parent != nil; charged = charged.parent {
		charged.balance -= owner.first.cost
	}
	return queue.removeEntry(owner, nil)
}

// PopLongest removes the oldest value of the longest flow. The queue is not empty.
func (queue *Queue[Value]) PopLongest() Value { return queue.removeEntry(queue.findLongestFlow(), nil) }

// PopLongestIf is PopLongest unless shouldRemove returns false for the value.
func (queue *Queue[Value]) PopLongestIf(shouldRemove func(Value) bool) (removed Value, isRemoved bool) {
	if owner := queue.findLongestFlow(); shouldRemove(owner.first.value) {
		return queue.removeEntry(owner, nil), true
	}
	return removed, false
}

func (queue *Queue[Value]) findLongestFlow() *flow[Value] {
	owner := &queue.root
	for owner.childCount > 0 {
		// Each call also examines the next flow in the ring, so that a flow without recent pushes is found.
		if owner.longest == nil {
			owner.longest = owner.current
		}
		if next := owner.longest.next; next.cost > owner.longest.cost {
			owner.longest = next
		}
		owner = owner.longest
	}
	return owner
}

// RemoveValues removes each value for which shouldRemove returns true. shouldRemove must not use the queue.
func (queue *Queue[Value]) RemoveValues(shouldRemove func(Value) bool) {
	queue.removeValuesBelow(&queue.root, shouldRemove)
}

func (queue *Queue[Value]) removeValuesBelow(owner *flow[Value], shouldRemove func(Value) bool) {
	child, visited := owner.current, owner.first
	for range owner.childCount {
		next := child.next
		queue.removeValuesBelow(child, shouldRemove)
		child = next
	}
	for previous := (*entry[Value])(nil); visited != nil; {
		next := visited.next
		if shouldRemove(visited.value) {
			queue.removeEntry(owner, previous)
		} else {
			previous = visited
		}
		visited = next
	}
}

// removeEntry removes the entry after previous, or the first if that is nil, and each flow that is then empty.
func (queue *Queue[Value]) removeEntry(owner *flow[Value], previous *entry[Value]) Value {
	link := &owner.first
	if previous != nil {
		link = &previous.next
	}
	removed := **link
	keepSpare(&queue.spareEntries, *link)
	if *link = removed.next; removed.next == nil {
		owner.last = previous
	}
	for owner != nil {
		parent := owner.parent
		if owner.cost -= removed.cost; owner.cost == 0 && parent != nil {
			queue.removeFlow(owner)
		}
		owner = parent
	}
	queue.count--
	return removed.value
}

func (queue *Queue[Value]) removeFlow(removed *flow[Value]) {
	parent := removed.parent
	removed.next.previous, removed.previous.next = removed.previous, removed.next
	if parent.current == removed {
		parent.current = removed.next
	}
	if parent.longest == removed {
		parent.longest = nil
	}
	if parent.childCount--; parent.childCount > 0 {
		delete(queue.flows, removed.flowKey)
	}
	if parent.childCount == 1 {
		delete(queue.flows, parent.current.flowKey)
	}
	keepSpare(&queue.spareFlows, removed)
}

func takeSpare[Element any](spares *[]*Element) *Element {
	count := len(*spares)
	if count == 0 {
		return new(Element)
	}
	taken := (*spares)[count-1]
	*spares = (*spares)[:count-1]
	return taken
}

func keepSpare[Element any](spares *[]*Element, unused *Element) {
	if *unused = *new(Element); len(*spares) < maxSpareCount {
		*spares = append(*spares, unused)
	}
}
