package cli

import (
	"strings"
	"testing"
)

// The first attempt ends before its job does, and the source takes another add before the second.
func TestProcedureMigratesCountersAtASecondAttempt(t *testing.T) {
	t.Parallel()
	procedure := readProcedure(t, "export-import.md", "Migrate from another store")[0]
	firstAttempt, _, _ := strings.Cut(procedure, "tidemark import-job end")
	_, secondAttempt, _ := strings.Cut(procedure, "snapshot-*.jsonl")
	runProcedure(t, nil, `
write_total() { printf '{"key": "total", "value_hex": "%016x%016x"}' $1 1; }
write_total 43 | tee snapshot-1.jsonl >counters.jsonl`+firstAttempt+`
sleep 1
write_total 44 >counters.jsonl`+secondAttempt+`
tidemark get-counter total --output json | jq -r .total # prints 44`)
}
