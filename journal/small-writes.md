# Small writes from many providers

**Problem.** At full size a server gets about 50 `Store` calls a second, of 29 copies each, from providers that are new to it ([bug 380](bug-380-many-small-providers.md)). `BenchmarkSmallWrites` in `test/e2e` gives 20 real servers that load. An `Intent` and its `Store` cost a server 2,000 µs there, or 69 µs a copy.
