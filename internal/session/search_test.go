package session

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// emitFunc receives a transition of a model. A transition with a violation has no next state.
type emitFunc[State any] func(action string, next State, violation string)

// findViolation searches breadth first, and returns a shortest trace that ends in a violation, or an empty string.
func findViolation[State comparable](initial State, expand func(State, emitFunc[State])) (trace string, stateCount int) {
	type edge struct {
		parentIndex int
		action      string
	}
	states, edges, isVisited := []State{initial}, []edge{{}}, map[State]bool{initial: true}
	for index := 0; index < len(states) && trace == ""; index++ {
		expand(states[index], func(action string, next State, violation string) {
			switch {
			case trace != "":
			case violation != "":
				actions := []string{action, violation}
				for ancestor := index; ancestor > 0; ancestor = edges[ancestor].parentIndex {
					actions = append([]string{edges[ancestor].action}, actions...)
				}
				trace = strings.Join(actions, "; ")
			case !isVisited[next]:
				isVisited[next], states, edges = true, append(states, next), append(edges, edge{index, action})
			}
		})
	}
	return trace, len(states)
}

// checkModel requires no violation without a defect, and one with each of defects.
func checkModel[Defect ~string](t *testing.T, defects []Defect, search func(Defect) (trace string, stateCount int)) {
	t.Run("correct", func(t *testing.T) {
		trace, stateCount := search("")
		assert.Empty(t, trace)
		t.Logf("%d states", stateCount)
	})
	for _, defect := range defects {
		t.Run(string(defect), func(t *testing.T) {
			trace, _ := search(defect)
			assert.NotEmpty(t, trace)
			t.Log(trace)
		})
	}
}
