package jsonapi

// DeviceName names a device.
type DeviceName struct {
	Name string `json:"name"`
}
