package outbox

// Defer keeps back what waits to be sent, until release is called or an application queues, cancels or waits for a write.
// It does nothing, and returns nil, if nothing waits, or if an application is waiting already.
func (o *Outbox) Defer() (release func()) {
	o.deferred.Store(true)
	if o.Waiting() == 0 || o.wanted.Load() > 0 {
		o.release()
		return nil
	}
	return o.release
}

// Deferred counts the writes that [Outbox.Defer] keeps back.
func (o *Outbox) Deferred() int {
	if !o.deferred.Load() {
		return 0
	}
	return o.Waiting()
}

func (o *Outbox) release() {
	if o.deferred.Swap(false) {
		o.sender.Kick()
	}
}

// want has writes sent, at least until done is called.
func (o *Outbox) want() (done func()) {
	o.wanted.Add(1)
	o.release()
	return func() { o.wanted.Add(-1) }
}
