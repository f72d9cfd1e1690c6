package workload

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/wilvane/tidemark/internal/checker"
)

// sessionsPerChannel is the number of a channel's active members.
const sessionsPerChannel = 8

// SessionDatabase is a Database that has session reads.
type SessionDatabase interface {
	// StartSession returns a context whose calls belong to a new session.
	StartSession(ctx context.Context) context.Context
}

func (runner *Runner) startSessions() error {
	database, hasSessions := runner.database.(SessionDatabase)
	if runner.config.SessionCount > 0 && !hasSessions {
		return fmt.Errorf("session count is %d, but the database has no session reads", runner.config.SessionCount)
	}
	runner.contexts = []context.Context{runner.callContext}
	for range runner.config.SessionCount {
		runner.contexts = append(runner.contexts, database.StartSession(runner.callContext))
	}
	return nil
}

// drawSession returns that of a random member of target, or zero without sessions.
func (generator *generator) drawSession(target *channel) checker.SessionID {
	sessionCount := uint64(generator.config.SessionCount)
	if sessionCount == 0 {
		return 0
	}
	return checker.SessionID(1 + (xxhash.Sum64(target.key[:])+generator.random.Uint64N(sessionsPerChannel))%sessionCount)
}
