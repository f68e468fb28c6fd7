package kv_test

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestValidateChecksTheGroupName(t *testing.T) {
	for group, isValid := range map[string]bool{
		"": true, "billing": true, strings.Repeat("g", kv.MaxGroupNameBytes+1): false, "\xff": false,
	} {
		if err := (&kv.Request{GetRevision: &kv.RevisionRequest{}, Group: group}).Validate(); (err == nil) != isValid {
			t.Errorf("group %.10q: error = %v, expected validity %v", group, err, isValid)
		}
	}
}
