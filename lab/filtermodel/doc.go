// Package filtermodel checks the design of the key filter under random faults. It shares
// no code with the product. journal/key-filter-model.md has the rules and the results.
//
// Before any server stores a claim, a majority of the key's replicas sync an intent: a
// filter entry that lasts until a deadline. No server serves the claim beyond that
// deadline, so a key that is in nobody's filter is absent.
//
// The model has one replica set in each of two keyspaces, and one provider. After every
// tick it checks three properties:
//
//   - FalseAbsence: no reader proves the absence of a record that a running server serves,
//     unless every server that acknowledged its intent was rolled back to an earlier backup.
//   - EarlyEnd: until its confirmed expiry, at most F of the servers that cover the
//     confirming epoch lack a record, or were replicas then and do not serve it.
//   - RevivedRecord: while any server serves a withdrawn record, at most F of the servers
//     that cover the confirming epoch lack the withdrawal.
package filtermodel
