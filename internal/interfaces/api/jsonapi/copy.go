package jsonapi

// Keep lists the views that a device with no copy is to keep.
type Keep struct {
	Keep []string `json:"keep"`
}

// Kept lists those that it does.
type Kept struct {
	Kept []string `json:"kept"`
}
