# The stages of validation

**Problem.** `prepare_update` had about 130 lines and 60 branches. Its checks for moves, imports, dots, seals, memory and races depend on their
order, which nothing stated. Every update passes through it, so a clearer structure must not cost time.

**Decision.** The function only calls its stages, and its comment gives the reasons for their order. The stages are always inlined. The rules
themselves are in one module for each job. A list of stage objects was not built: the stages have different inputs and results, and the list
would add indirect calls.

**Cost.** These are millions of instructions in `prepare_updates`, from callgrind on `measure_store --keys 100000 --updates 200000 --skip-scans`
with the release profile. Each row includes the changes of the rows above it.

| Version | Mix | Counter | Max | Tally | Map |
|---|---|---|---|---|---|
| One function | 460.3 | 345.0 | 389.2 | 528.0 | 784.5 |
| Stages, with `check_update` always inlined | 477.5 | 360.9 | 401.6 | 541.4 | 798.1 |
| `resolve_path` always inlined | 478.5 | 361.8 | 402.2 | 542.3 | 801.8 |
| A loop instead of its `try_fold` (chosen) | 458.3 | 342.7 | 387.9 | 525.8 | 785.1 |

The wrong guess was that inlined stages compile to the same code as one function. The compiler stopped inlining the type check, which cost
5 to 6% in the first batches. Forcing that only moved the call one level down, twice.

With a million keys and both builds on one core of a busy machine, validation took 129, 146 and 151 ns of CPU time for each update before, and
133, 153 and 147 ns after. That is too noisy to show a difference.

The example crashes under Valgrind 3.19 when `rustix` looks for the vDSO. Build it with `--features rustix/use-libc-auxv`.

**Equivalence.** 564 simulated schedules had the same coverage counts before and after, and 20 had identical traces. The five workloads above
ended with the same state digests.
