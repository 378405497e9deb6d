# Bug 329: the connector withdrew the records of pubsub topics

State: fixed

**Found by** a model that compared the code with the sources of Kubo and boxo.

**How it showed.** A subscriber's record was found, and 10 s later `NOT_FOUND`. A second subscriber had no peer.

**Cause.** Kubo announces the SHA-256 of `floodsub:TOPIC`, and the connector took every id for a block.

**Fix.** A comparison also lists `pubsub/ls`, treats those keys as blocks that Kubo has, and withdraws nothing if that call fails. Blocks, topics and its peer id are all that Kubo v0.43.1 announces. Withdrawing only ids that an earlier listing had was rejected: a block that is added and collected between two listings would be renewed for ever. An id from `wayfern provide` that Kubo lacks is still withdrawn, as the manual says.

Three smaller findings of a model's review were fixed with it. The connector's withdrawals now override earlier provide calls, as those over HTTP do. Kubo's error messages lose every long key, where flatfs file names had reached the status and the log. `Provider.Enabled` of Kubo v0.35 to v0.37 is read.

**Tests.** `TestTopicIsProvidedWhileKuboSubscribesToIt`, `TestReplayedProvideCallDoesNotUndoAWithdrawalOfTheConnector`, `TestWarningHasNoCID`, and with Kubo `TestConnectorKeepsTopicsAndPassesBlocksThatKuboCannotRead`.

**Cost.** One more call in each comparison. An API that allows only listed commands must allow it.
