# The same verdict every time

Two submissions were refused, each for one test that fails now and then. [replaced-tests](replaced-tests.md#steady-tests) lists what was changed in the tests.

## Fixed inputs

| | In CI | In `cargo xtask fresh` |
|---|---|---|
| Property tests | The seed in `.cargo/config.toml` | A seed from the clock, which it prints |
| The simulator | Seeds 0 to 1,999 | 2,000 seeds that follow from that number |
| The fuzzers' targets | Their seeds, all that was ever found, and 29,300 variations from a fixed seed | libFuzzer, for a minute each |

We did not give libFuzzer a fixed seed in CI. It keeps an input that takes a new order of magnitude of time, so its path depends on the machine.
A commit that changes the order of messages still turns the simulator's fixed seeds into new stories. But one commit always gets one verdict.

## Runs
