package testbed

import "testing"

func TestPortBlocksAvoidTheEphemeralRange(t *testing.T) {
	bases, err := listBlockBases("16400\t32767\n")
	if err != nil || len(bases) == 0 {
		t.Fatalf("got %d blocks and error %v", len(bases), err)
	}
	for _, base := range bases {
		if last := base + portBlockSize - 1; last >= 16400 && base <= 32767 || last > 65535 {
			t.Errorf("block %d to %d overlaps the ephemeral range or is not a range of ports", base, last)
		}
	}
}
