# Bug 127: a damaged `OPTIONS` file prevented every start

State: fixed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A server, coordinator or provider whose `OPTIONS` file was cut exited at every start, and no documented remedy kept a catalog.

**Cause.** Pebble parses the options of the previous start, which have no checksum, and its errors for them were not classed as damage.

**Fix.** The file reads as empty. Pebble needs only the comparer's name from it, which the manifest has too.

**Tests.** `TestDamagedOptionsFileIsIgnored` fails without the fix. `damaged_options_file_blocks_start.py` passes; I did not run its control.

**Cost.** None.
