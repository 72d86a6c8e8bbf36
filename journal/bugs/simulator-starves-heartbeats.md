# Large simulated responses cost their worker its lease

- **Found by** one failure of `TestLargeResponsesThatEndTogether` on overloaded cores.
- **Symptom.** On two cores with six busy loops it failed 5 of 5 runs: 22 of 24 requests got `worker_lost`.
- **Cause.** One `Simulator.Advance` generated every response that was due, here over 200 MB, under the mutex that heartbeats need.
- **Fix.** `Advance` returns after 4 MiB of output, and the next round continues. The test passed 8 of 8 runs under the same load.
- **Cost.** At most 1 ms for each 4 MiB that a simulated worker generates at once.
- **Test.** `TestAdvanceReturnsBetweenLargeResponses`.
