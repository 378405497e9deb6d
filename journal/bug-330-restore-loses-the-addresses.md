# Bug 330: a provider that was restored on a new disk announced a loopback address

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** With only the files that the manual listed, `restore` and `init` both failed. With a new `config.toml`, all records got the address of the peer's own socket within 8 s.

**Cause.** `provider_addresses` was in neither the backup nor the list of files to keep, and `init` refused any directory with a key.

**Fix.** A backup has the configured addresses, and a restore puts them in force unless the setting is present. `restore` needs no `config.toml`, and `init` adds one to a restored key and network file. The manual has a runbook, which keeps that file too. A backup of an earlier release lacks the addresses, which `restore` then says.

**Tests.** `TestRunbookRestoresAProviderOnANewDisk` runs the scripts of the manual, with and without `config.toml`.

**Cost.** None.
