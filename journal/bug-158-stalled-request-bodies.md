# Bug 158: stalled request bodies failed a valid provide call

State: fixed

**Found by** a model that tested the Go API and the clients, from a lead of an earlier tester.

**How it showed.** While 128 connections stalled in the body of `PUT /routing/v1/providers`, a valid call of 100 keys waited 59.5 s and got 400. Kubo drops its remaining keys after that.

**Cause.** Each call held one of 64 slots while its body arrived, and the wait for a slot used up the call's own read timeout.

**Fix.** The first 32 KiB of a body, more than a call of Kubo has, need no slot. A larger call gets its whole read timeout once it has a slot. Callers that each send 32 KiB and then stall can still delay a larger call, by a minute for every 64 of them, and after 5 minutes its timestamp is too old. No signature can be checked before the body is complete, so a reverse proxy that buffers requests is the defence against that.

**Tests.** `TestStalledBodiesFailNoProvideCall` fails without the fix. The tester's `stalled_bodies_fail_provide_call.py` and its control pass.

**Cost.** Each connection can hold 32 KiB more.
