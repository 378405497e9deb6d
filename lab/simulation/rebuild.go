package simulation

import "github.com/wayfern/wayfern/internal/config"

// AuthorizeRebuild signs the planned revision with the operator's key.
func (c *Cluster) AuthorizeRebuild(planned *config.Revision) {
	planned.Authorize(c.Config.ID, c.operator.Key)
}
