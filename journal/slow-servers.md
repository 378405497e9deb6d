# Slow servers keep their leases

## Problem

In a run of `scale-production.json` on 128 saturated machines, the listed servers fell from 1,800 to 1,263, of which 86 were lost. Each minute, 300 to 550 lost their lease and rejoined. The coordinators were idle, and only 3,635 of 678,000 renewals timed out.

Of 96,000 health queries that timed out, half were dial-backs of servers that wanted to rejoin. The other half were servers' reads of their own store, which need no socket and have priority. A server sent no renewal after such a timeout. Its removal gave its load to its successors and added their copies. It was then idle, passed its check, rejoined and copied too.

## Options

| Option | Outcome |
|---|---|
| The leader limits removals while many servers are slow | It cannot tell a slow server that sends nothing from one that is cut off, and must remove the latter. Not built. |
| A longer timeout for every self-read | A mute server would block its share of each quorum for a minute instead of 13 s. |
| Exempt health queries from the socket's drop of late packets | A wrong guess: the self-read never meets the socket. |
| A server with evidence of overload renews without waiting | Chosen. |

The evidence is a query that waited for 250 ms, or a self-read that took as long, within 6 L. The server must also have finished some read within 6 L, and its store must have returned no error. It asks for no dial-back meanwhile, since that query has reached it.

`TestOnlyAnOverloadedServerKeepsItsLeaseWhileItsReadsAreLate` has the four cases.

The next two runs had 45 and 7 health queries that timed out. They also had fixes of retries and did not collapse, so they do not show what this change gains by itself.

## Cost

A server that becomes mute within a minute of an overload stays listed for up to that minute. Three replicas of a key that are too slow for a lookup's timeout block its absence quorum, and are not replaced.
