# Bug 229: an error told the operator to delete the only catalog

State: fixed

**Found by** a model that tested deployment, disks and monitoring, by reading. A test then reproduced it.

**How it showed.** Under a new network id, a provider refuses its directory and lists the files to keep. An operator who deleted the others lost all provided ids.

**Cause and fix.** The list lacked `catalog`, which is valid in any network. It now has it.

**Test.** `TestRemedyForANewNetworkIDKeepsTheProvidedIDs` follows the message.

**Cost.** None.
