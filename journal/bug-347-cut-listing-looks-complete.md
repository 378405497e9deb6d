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

Most of that cost was then removed. The listing spent it in `encoding/json`, which lines with a CID now bypass on both sides. The replacement read the groups of every provided id, and now reads only those of the ids that its list lacks. These are medians of five runs, with ranges, in the same set-up and with under 0.1% stolen:

| Command | 6739bd8b | With the fixes | Without that cost |
|---|---|---|---|
| `provide list` | 0.11 s (0.10 to 0.16) | 0.23 s (0.20 to 0.26) | 0.12 s (0.11 to 0.16) |
| `provide --replace` | 0.86 s (0.72 to 0.89) | 1.29 s (1.24 to 1.51) | 1.00 s (0.90 to 1.01) |
| `provide` alone | 0.84 s (0.70 to 0.91) | 0.94 s (0.82 to 0.98) | 0.93 s (0.81 to 1.15) |

The last row's difference is within its ranges, and was not traced.
