# Named groups, CAR files and backups

## Groups

A pinning service that unpins one DAG must keep the blocks that another pin shares. It had to count references itself, or replace its whole catalog.

| Option | Verdict |
|---|---|
| A database of groups beside the catalog | A crash between the two writes leaves an id that looks as if it had no group, and is never withdrawn. Backups need two snapshots. |
| One row for each id with the list of its groups | A block that 100,000 pins share, such as the empty directory, makes every pin rewrite that list. |
| A reference count for each id | A repeated command counts twice. |
| **One row for each id and group, in the catalog's own commit** | Chosen. Rows name serials, so they are short and are appended in order. |

An id without rows counts as provided without a group, so existing catalogs need no migration, and a catalog without groups pays one empty scan for each commit.

`unprovide CID` ignores groups, since a takedown must not depend on them. `--replace` without a group keeps them, since its list cannot know them. A group has HTTP paths of its own: an earlier release would ignore `?group=` and replace its whole catalog.

The first version of the [salvage](bug-45-catalog-salvage.md) dropped every group, even if only the manifest was damaged. All ids then counted as provided without one, so the next `provide --replace` would withdraw the blocks of every pin, and `unprovide --group` none. It also dropped the withdrawals that were not sent yet. Now either row of a membership restores it, as for an id. The unnamed membership has only one row, so an id that shows the loss of such rows gets it: keeping an id too long is the cheaper error. `TestSalvageKeepsGroupsAndPendingWithdrawals` failed before.

## CAR files

go-car parses the headers and CIDs. Its `SkipNext` reads every block of a CARv2 file, and takes a payload that is cut between two blocks for complete, which `--replace` would turn into a withdrawal. So the reader skips the data itself, and checks the payload's length. Hashes are not checked: that would read every byte, and a wrong block hurts only its own provider.

## Backups

A backup copies the rows of one snapshot, so it needs no change when a table is added. A Pebble checkpoint would be a directory on the peer's own disk, which is no use to a caller on another host.

The hard part is the restore. Holders keep a withdrawal for one record lifetime, and the provider adopts it at its first renewal, but an older backup brought withdrawn ids back.

| Option | Verdict |
|---|---|
| Refuse an old backup | Loses the only list of the ids. |
| Keep withdrawals longer | Costs every server, and only moves the limit. |
| **Look up each id, and leave out those without a record** | Chosen, at the rate of a [bulk lookup](bulk-lookups.md). |

A record that lapsed looks like a withdrawn one. So the ids that are left out are printed, and a backup without any live record is refused until `--keep-lapsed`. An id that was withdrawn at expiry still returns while its record lives, because nothing in the network says that it was withdrawn.

## Measurements

One run each through the CLI, on 3 cores of a shared machine that also ran 4 servers, on tmpfs, at `e2a4977c`:

| Operation | Time |
|---|---|
| CAR file of 2 GiB and 8,192 blocks: from a file, from a pipe, over HTTP | 0.4 s, 1.9 s, 1.8 s |
| CAR file of a million blocks into a group, until all are stored | 34 s |
| The same million into a second group; out of the first again | 13 s; 12 s |
| Out of the last group, which withdraws them | 31 s |
| Backup of that catalog, 184 MB; restore | 1.2 s; 4.2 s |

The second group first took 2 ms an id, over half an hour for the million. Rows of memberships compress to a few bytes, so one table file had about two million keys, and a Bloom filter that the block cache did not keep. Every point read fetched that filter again. They now have files of their own and are only scanned, one seek for each run of nearby serials.
