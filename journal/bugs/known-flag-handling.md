# Ambiguous flags and variables ran the wrong purge

State: fixed

- **Found by** a model-labelled review, and a model tester of the operator's tools.
- **Symptom.** `--written-before 90d --written-before 1s` purged by the second value. `--name $UNSET --dry-run` took the flag as the name and purged.
  `TIDEMARK_DRYRUN=1` gave only a warning.
- **Cause.** The flag library keeps the last value, and takes any next argument as a value.
- **Fix.** Every command that is not listed as harmless checks its raw arguments and the environment. Wrapping each flag's `Set` was the first idea,
  but it cannot tell `--name=--x` from `--name --x`, so it would leave no way to pass such a value. `--timeout` also accepts days, as the other
  durations do.
- **Wrong guess.** `workload run` was first checked too, which broke every operating point of `benchmarks/measure`.
- **Test.** `TestEveryChangingCommandRefusesAmbiguousFlags` iterates over all commands and flags; `TestAmbiguousPurgeDoesNotBegin`.
- **Cost.** Scripts that override a flag by repeating it, or that set their own `TIDEMARK_` variables, must change.
