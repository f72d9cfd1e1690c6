// Package benchmarks times each operation through each interface, on five local processes. It has
// only benchmarks; docs/internals/performance-interfaces.md has their commands and results.
package benchmarks
