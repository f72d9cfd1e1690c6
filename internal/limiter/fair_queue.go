package limiter

import (
	"cmp"
	"container/heap"
	"container/list"
)

type waiter struct {
	weight int64
	done   func()
	// owner is nil once the waiter has left its queue.
	owner   *userQueue
	element *list.Element
}

// userQueue exists while its user has a waiter.
type userQueue struct {
	user    User
	waiters list.List
	// virtualTime grows by each weight that the user is granted. sequence breaks ties by arrival.
	virtualTime, sequence int64
	heapIndex             int
}

// fairQueue is start-time fair queueing: the next waiter is the oldest of the user with the lowest virtual time.
type fairQueue struct {
	users map[User]*userQueue
	order userHeap
	// virtualTime is that of the last grant. A user that begins to wait starts there, so being idle earns no priority.
	virtualTime, sequence int64
}

func (queue *fairQueue) addWaiter(user User, added *waiter) {
	if len(queue.order) == 0 {
		queue.virtualTime = 0
	}
	owner := queue.users[user]
	if owner == nil {
		if queue.users == nil {
			queue.users = map[User]*userQueue{}
		}
		queue.sequence++
		owner = &userQueue{user: user, virtualTime: queue.virtualTime, sequence: queue.sequence}
		queue.users[user] = owner
		heap.Push(&queue.order, owner)
	}
	added.owner, added.element = owner, owner.waiters.PushBack(added)
}

// getNextWaiter returns nil if the queue is empty.
func (queue *fairQueue) getNextWaiter() *waiter {
	if len(queue.order) == 0 {
		return nil
	}
	return queue.order[0].waiters.Front().Value.(*waiter)
}

func (queue *fairQueue) recordGrant(granted *waiter) {
	owner := granted.owner
	queue.virtualTime = owner.virtualTime
	owner.virtualTime += granted.weight
	heap.Fix(&queue.order, owner.heapIndex)
}

func (queue *fairQueue) removeWaiter(removed *waiter) {
	owner := removed.owner
	owner.waiters.Remove(removed.element)
	removed.owner = nil
	if owner.waiters.Len() == 0 {
		heap.Remove(&queue.order, owner.heapIndex)
		delete(queue.users, owner.user)
	}
}

// userHeap implements heap.Interface.
type userHeap []*userQueue

func (users *userHeap) Len() int { return len(*users) }

func (users *userHeap) Less(leftIndex, rightIndex int) bool {
	left, right := (*users)[leftIndex], (*users)[rightIndex]
	return cmp.Or(left.virtualTime-right.virtualTime, left.sequence-right.sequence) < 0
}

func (users *userHeap) Swap(leftIndex, rightIndex int) {
	all := *users
	all[leftIndex], all[rightIndex] = all[rightIndex], all[leftIndex]
	all[leftIndex].heapIndex, all[rightIndex].heapIndex = leftIndex, rightIndex
}

func (users *userHeap) Push(value any) {
	added := value.(*userQueue)
	added.heapIndex = len(*users)
	*users = append(*users, added)
}

func (users *userHeap) Pop() any {
	lastIndex := len(*users) - 1
	last := (*users)[lastIndex]
	(*users)[lastIndex], *users = nil, (*users)[:lastIndex]
	return last
}
