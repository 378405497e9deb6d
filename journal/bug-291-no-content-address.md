# Bug 291: `provide` did not say that its records lack a content address

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** `ipfs refs local | wayfern provide` on a fresh client printed `stored`, and readers got only Wayfern's own UDP port.

**Fix.** Both provide endpoints return `warning` while no address is configured or reported, and the command prints it with the two remedies. The exit code stays 0, because the records are stored, and get the addresses once there are any. The Kubo connector adopts the node's addresses before its first announce.

**Tests.** `TestProvideSaysWhenNoContentAddressIsKnown`.
