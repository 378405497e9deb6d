# Bug 450: a proxy that keeps Kubo's `Server` header hides a broken pin

State: open

**Found by** a model that tested the fix of [bug 436](bug-436-proxy-hides-a-broken-pin.md).

**How it shows.** `kubo_api` named nginx with `proxy_pass_header Server`, and the strategy was `pinned`. After 3 of 12 pins had lost their root block, half of the blocks of the intact pins were not announced, and the status had no warning. Kubo's own provide calls were off. Without that directive all were announced.

**Cause.** The connector recognizes a proxy only by its `Server` header. This one drops the trailer with the error of `pin/ls`, but counts as Kubo.

**Considered, not built.** Calling `pin/verify` always would double the traversal for every direct connection, and walk all pins once it is silent for 5 minutes ([bug 448](bug-448-silent-pin-verify-stops-announces.md)). A probe for trailers needs a command that fails after its first value in every repository.

**Tests.** `TestBrokenPinIsNoticedBehindAProxyThatKeepsTheServerHeader` is expected to fail.
