# Bug 227: a stalled log stopped a provider, and no alert fired

State: fixed

**Found by** a model that tested deployment, disks and monitoring.

**How it showed.** A provider's standard error was a file on a frozen disk. Its `STORED` record lapsed, while `/metrics` answered 200 without `wayfern_ready`.

**Cause.** The event loop wrote log lines itself, and the collectors omitted everything when the loop did not answer.

**Fix.** A log call waits at most 100 ms for its output, and not at all while that is behind. A loop that does not answer is reported as `wayfern_ready 0`.

**Tests.** `TestStalledLogBlocksNoCaller`, `TestMetricsOfABlockedLoopSayUnready`.

**Cost.** A stalled log drops the lines beyond 1,024. A Go program's own logger is still called on the loop.
