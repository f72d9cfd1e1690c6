module github.com/wilvane/tidemark/experiments/latency-floor

go 1.26.8
