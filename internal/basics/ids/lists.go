package ids

// DevicesFrom reads a list of devices from a message, and skips whatever is not one.
func DevicesFrom(list [][]byte) (devices []Device) {
	for _, b := range list {
		if d, ok := DeviceFrom(b); ok {
			devices = append(devices, d)
		}
	}
	return devices
}

// BytesOf writes a list of devices for a message.
func BytesOf(devices []Device) (list [][]byte) {
	for _, d := range devices {
		list = append(list, d[:])
	}
	return list
}
