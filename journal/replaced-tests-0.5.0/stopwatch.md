# The stopwatch of the stock clients

A second reader, going by the diff, found it as strict: only the clock that is read has changed.

| Test | Change | Why |
|---|---|---|
| The four tests of `stock_clients.rs`, and all else that runs the `waits` programs | Each program reads the wall clock once, and goes on by the monotonic clock. No limit, load or timing has changed. | [A step of the wall clock](../steps-of-the-wall-clock.md) counted as a wait of every client, and a step back would have hidden a real one. A machine that stands still while its monotonic clock runs fails the test as before. |
