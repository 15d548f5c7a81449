package jsonapi

// DeviceName names a device.
type DeviceName struct {
	Name string `json:"name"`
}

// Recover asks for a recovery. The key is needed only on a device that is no admin's.
type Recover struct {
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Lost names the storage devices that are gone for good, and needn't be waited for.
	Lost []string `json:"lost,omitempty"`
}

// DraftKey is a recovery key that has yet to be committed.
type DraftKey struct {
	Key string `json:"key,omitempty"`
}
