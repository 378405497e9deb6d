# Bug 110: a loss of power soon after `init` emptied both TOML files

State: fixed

**Found by** a tester (a model) of the servers.

**How it showed.** A provider with stored ids did not start again. With `network.toml` restored, the empty `config.toml` silently made it a server with the defaults.

**Cause.** `saveFile` did not sync, and no directory entry was synced.

**Fix.** Both files, the key, the token and the directory are synced with their directory entries. Loading a directory syncs the files too, since the manual has them copied and edited by other tools. An empty file is an error that names the remedy.

**Tests.** `TestConfigurationFilesAreDurable` checks which paths are synced, and `TestEmptyFileIsNotTheDefaults` the error. `TestInvalidOverrideNamesItsSource` used an empty file, and now one with only `format_version`; a tester (a model) judged it as strict. The tester's script `power_loss_after_init.py`, which cuts the power of an ext4 file system, passes. Each control passes too.

**Cost.** Eight syncs in `init` and at each start. A deliberately empty `config.toml` needs one line.
