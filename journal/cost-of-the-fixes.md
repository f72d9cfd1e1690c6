# What the bug fixes cost together

Each bug's entry names its own cost in formats, round trips and availability. Their speed was measured only together: commit `128b67c`
against `390448a`, which has nearly all of them, alternately on an otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
go run ./benchmarks/measure POINT --servers EXECUTABLE
```

The cells hold the three runs in order. No run had an error or a violation.

| Point | Measure | `128b67c` | `390448a` |
|---|---|---|---|
| `light` | Rows/s per core | 8,985; 9,895; 10,230 | 9,228; 9,866; 8,686 |
| | Write p99, ms | 13.0; 12.9; 13.0 | 13.2; 13.0; 14.7 |
| `callers` | Rows/s | 14,584; 14,795; 14,837 | 14,761; 14,696; 14,790 |
| | Write p99, ms | 5.1; 4.9; 4.9 | 5.0; 5.0; 6.1 |
| `saturated` | Rows/s per core | 21,554; 26,243; 27,653 | 25,739; 25,979; 27,391 |
| | Rows/s | 112,999; 108,806; 110,668 | 106,194; 106,477; 113,194 |
| | Write p99, ms | 37.9; 24.6; 23.7 | 23.4; 24.7; 25.7 |

The ranges overlap. The median throughput at saturation is 3.8% lower, and the median rows per core at light load 6.7% lower. In the third
run of the newer commit, the virtual CPUs waited 12 s for their host, against 1 to 3 s in the others.

These points use the Go client's stream. Unary gRPC, changes of holds and seals, imports, splits and snapshots were not measured.

The first attempt measured nothing: the new refusal of [repeated flags](bug-known-flag-handling.md) had broken the measurement tool.
