package txn

// ExpireSnapshot does to a snapshot that is no longer the newest what hundreds of megabytes of changes would.
func (t *Tx) ExpireSnapshot() {
	t.reading.Snapshot.Release()
	t.reading.Snapshot.Retain()
}
