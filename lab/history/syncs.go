package history

// SyncCounts is the syncs of files and directories, by what they make durable.
type SyncCounts struct {
	// RecordLog is the commits of record stores: intents, entries, leases and the membership state.
	RecordLog int64 `json:"record_log,omitempty"`
	// RecordFiles is their other syncs: of tables, manifests, watermarks and directories.
	RecordFiles int64 `json:"record_files,omitempty"`
	// CatalogLog and CatalogFiles are the same for catalogs.
	CatalogLog   int64 `json:"catalog_log,omitempty"`
	CatalogFiles int64 `json:"catalog_files,omitempty"`
	Raft         int64 `json:"raft,omitempty"`
	// StateFiles is the rest of a data directory.
	StateFiles int64 `json:"state_files,omitempty"`
}

// Add adds other to c.
func (c *SyncCounts) Add(other SyncCounts) {
	c.RecordLog += other.RecordLog
	c.RecordFiles += other.RecordFiles
	c.CatalogLog += other.CatalogLog
	c.CatalogFiles += other.CatalogFiles
	c.Raft += other.Raft
	c.StateFiles += other.StateFiles
}
