package simulation

import (
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMain(m *testing.M) { testsupport.RunSimulations(m) }
