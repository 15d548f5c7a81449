package follow

// Yield has the feed make way for the device's writes, if those have been waiting in a queue.
func (f *Feed) Yield() {
	if follower := f.follower.Load(); follower != nil && f.strand.Courier.Congested() {
		follower.Yield()
	}
}
