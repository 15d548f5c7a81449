package jsonapi

import "github.com/strandline/strandline"

// Histories are those that an admin must choose between, if any.
type Histories struct {
	Histories []strandline.History `json:"histories"`
}

// Choose names the one that goes on. The key is needed only on a device that is no admin's.
type Choose struct {
	History string `json:"history"`
	strandline.ChooseOptions
}
