package server

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatisticsBecomeMetricNames(t *testing.T) {
	type inner struct{ GCDelay, SyncTime time.Duration }
	actual := map[string]float64{}
	visitNumbers("store", reflect.ValueOf(struct {
		Log        inner
		IsLeader   bool
		TableBytes int64
		Name       string
	}{inner{0, time.Second / 2}, true, 7, "skipped"}), func(name string, value float64) { actual[name] = value })
	require.Equal(t, map[string]float64{"store_log_gc_delay_seconds": 0, "store_log_sync_time_seconds": 0.5, "store_is_leader": 1, "store_table_bytes": 7}, actual)
}
