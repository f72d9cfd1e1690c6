package recovery

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func isNeverDestroyed(identity.NodeID) bool { return false }

// Only a bare quorum survives, so the data is lost for good if its nodes end in different clusters.
func TestCancellationNeverDividesTheLastQuorum(t *testing.T) {
	isSurvivor := func(address string) bool { return address <= "3" }
	for seed := range *seedCount {
		model := newProtocolModel(seed)
		var commands []func() (struct{}, bool)
		for index := range 4 {
			unreachable, messageCount := fmt.Sprint(model.random.IntN(10)), model.random.IntN(40)
			resume, _ := iter.Pull(func(yield func(struct{}) bool) {
				isDelivered := func(address string) bool {
					messageCount--
					return yield(struct{}{}) && messageCount >= 0 && isSurvivor(address) && address != unreachable
				}
				if index%2 == 0 { // The test checks the nodes.
					_ = model.runCommand(isDelivered)
				} else {
					_, _ = model.newOperator(isDelivered).CancelRecovery(isNeverDestroyed)
				}
			})
			commands = append(commands, resume)
		}
		for len(commands) > 0 {
			index := model.random.IntN(len(commands))
			for range 1 + model.random.IntN(12) {
				if _, isRunning := commands[index](); !isRunning {
					commands = append(commands[:index], commands[index+1:]...)
					break
				}
			}
		}
		require.NoError(t, model.runCommand(isSurvivor), "seed %d", seed)
		require.Equal(t, 3, model.countLargestSuccessor(), "seed %d", seed)
	}
}
