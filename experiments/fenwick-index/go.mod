module github.com/wilvane/tidemark/experiments/fenwick-index

go 1.26.8

require github.com/wilvane/tidemark v0.0.0

replace github.com/wilvane/tidemark => ../..
