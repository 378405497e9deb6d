package simulation

// CopyFiles returns a peer's disk as a start finds it after cp, tar or rsync, which its stores
// detect. The result of Clone is a snapshot of the block device, which they cannot detect.
func (d Disk) CopyFiles() Disk {
	copied := d.Clone()
	copied.Catalog = d.Catalog.CloneAsRestored()
	for version, records := range d.Stores {
		copied.Stores[version] = records.CloneAsRestored()
	}
	return copied
}
