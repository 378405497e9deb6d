package simulation

import "github.com/wayfern/wayfern/internal/admission"

// Certify gives a server, running or not, the operator's certificate for owner.
func (c *Cluster) Certify(server *Node, owner string) {
	server.certificate = admission.Issue(c.Config.ID, c.operator.Key, admission.Terms{Server: server.Key.ID(), Owner: owner, IssueTime: c.Now().UnixMilli()})
}
