# Bug 448: a proxy's timeout of `pin/verify` stopped the announces of MFS

State: fixed

**Found by** a model that tested the fix of [bug 436](bug-436-proxy-hides-a-broken-pin.md), which caused it. No release has it.

**How it showed.** `kubo_api` named nginx, with the strategy `pinned+mfs` and 20,000 pinned blocks. A `proxy_read_timeout` of 300 ms stood for the default of 60 s with a large repository. The connector announced no file of MFS, and warned of a 504.

**Cause.** `pin/verify` sends nothing until it has traversed all intact pins. Its failure ended the comparison's listings.

**Fix.** After any failure of that call, the connector walks the pins, as it does for a broken one. `verbose` was rejected, since one large pin is silent too.

**Tests.** `TestProxyTimeoutOfPinVerifyStopsNoAnnounce`.

**Cost.** Such a comparison waits for the timeout and reads every pinned block, which lengthens the pause. That was not measured.
