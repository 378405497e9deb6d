# Bug 347: a cut listing and a partial lookup looked complete

State: fixed

**Found by** a model that tested the programs as their users do.

**How it showed.** Through nginx, `provide list` exited 0 with 16,350 of 300,000 ids when the peer stopped. `find --from-file` printed a partial result like any other.

**Cause.** A listing showed a cut only by its missing last chunk, and HTTP/1.0 has no chunks. The list form of `find` dropped the mark.

**Fix.** Commands ask for a listing as JSON lines, whose last has `is_final`. The text form stays one entry per line, because scripts split it; a last line of text would have broken them. For HTTP/1.0 it is written to a temporary file first, and sent with its `Content-Length`. A line of `find --from-file` ends with `partial` where that applies.

**Tests.** `TestCutListingShowsWithEveryProtocol`, `TestListingWithoutItsLastLineIsAnError`, `TestListOfLookupsMarksAPartialResult`.

**Cost.** A text listing with HTTP/1.0 starts only once it is complete, and takes 60 bytes of disk for each id meanwhile.

The changes for bugs 326, 347 and 371 were timed together: 100,000 ids beside one group, 8 servers, all on 3 shared cores with 3% of their time stolen. Each release had one network and three runs of each command.

| Command | 6739bd8b | With the fixes |
|---|---|---|
| `provide list` | 0.11 s | 0.21 to 0.26 s |
| `provide --replace` with the same list | 0.76 to 0.93 s | 1.15 to 1.22 s |
| `find --from-file` | 5.8 to 6.6 s | 6.5 to 7.4 s |

The second build also had other fixes of the lookups and the provider.
