package workload

import (
	"fmt"
	"os"

	"github.com/spf13/pflag"
)

// AddPopulationFlags adds the flags that determine how traffic is spread over the keys.
func (config *Config) AddPopulationFlags(flags *pflag.FlagSet) {
	flags.IntVar(&config.TenantCount, "tenants", config.TenantCount, "the number of tenants, with about 8 channels each")
	flags.Float64Var(&config.Skew, "skew", config.Skew, "the Zipf exponent of the traffic over tenants and channels; 0 is uniform")
	flags.Float64Var(&config.HotChannelShare, "hot-channel-share", 0,
		"give one channel this share of the traffic, such as 0.15 (default: at most 0.005)")
}

// AddTrafficFlags adds the flags that determine the calls and their timing on any Database.
func (config *Config) AddTrafficFlags(flags *pflag.FlagSet) {
	config.AddPopulationFlags(flags)
	flags.StringVar(&config.Profile, "profile", config.Profile, "messaging, or ingest for the same without reads")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "selects the sequence of calls")

	flags.Float64Var(&config.Rate, "rate", 0, "the offered load in rows per second (default: as fast as the cluster answers)")
	flags.IntVar(&config.Concurrency, "concurrency", 0, "the most calls in flight (default: 2048, or 131072 with --rate)")
	flags.IntVar(&config.CallerCount, "callers", 0, "use this many synchronous callers, each with one call in flight")
	flags.Float64Var(&config.BurstFactor, "burst-factor", config.BurstFactor, "multiply --rate by this during a burst")
	flags.DurationVar(&config.BurstDuration, "burst-duration", config.BurstDuration, "the duration of a burst")
	flags.DurationVar(&config.BurstPeriod, "burst-period", config.BurstPeriod, "the time between the starts of two bursts")

	flags.Float64Var(&config.ReadsPerWrite, "reads-per-write", config.ReadsPerWrite, "the reads per message")
	flags.Float64Var(&config.GetShare, "get-share", 0, "the share of reads that get one message instead of a page")
	flags.IntVar(&config.PageRowCount, "page-rows", config.PageRowCount, "the row limit of a page")
	flags.Float64Var(&config.OlderPageShare, "older-page-share", 0, "the share of pages that continue backwards through a channel")
	flags.IntVar(&config.SessionCount, "sessions", 0, "divide the calls among this many sessions, and make session reads (default: latest reads)")

	flags.BoolVar(&config.HasOneRowCalls, "one-row-calls", false, "write each message without an index row or a cross-shard row")
	flags.Float64Var(&config.CrossShardShare, "cross-shard-share", config.CrossShardShare,
		"the share of messages that also put a row on another shard")
	flags.IntVar(&config.KeyPaddingBytes, "key-padding", 0, "end each key with a pseudorandom string of this many bytes")
	flags.BoolVar(&config.HasRandomKeys, "random-keys", false, "put each message at a random position in its channel")
	flags.BoolVar(&config.HasIncompressibleValues, "incompressible", false, "write values that do not compress")
	flags.Func("text-file", "write random excerpts of this `file` as values", func(path string) (err error) {
		if config.Text, err = os.ReadFile(path); err == nil && len(config.Text) == 0 {
			return fmt.Errorf("%s is empty, expected some text", path)
		}
		return err
	})

	flags.IntVar(&config.RowsPerRangeDelete, "rows-per-range-delete", config.RowsPerRangeDelete,
		"the rows between range deletes; 0 sends none")
	flags.Float64Var(&config.ExpiryShare, "expiry-share", config.ExpiryShare,
		"the share of range deletes that expire old rows; the others trim or purge busy channels and tenants")
	flags.Float64Var(&config.SmallRangeDeleteShare, "small-range-delete-share", 0,
		"the share of range deletes that remove up to 20 recent messages")
}
