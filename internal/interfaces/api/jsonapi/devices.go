package jsonapi

// DeviceName names a device.
type DeviceName struct {
	Name string `json:"name"`
}

// DraftKey is a recovery key that has yet to be committed.
type DraftKey struct {
	Key string `json:"key,omitempty"`
}
