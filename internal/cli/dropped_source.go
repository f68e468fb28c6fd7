package cli

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/plan"
)

// requireSources refuses a site whose plan has dropped the source.
func requireSources(sites ...plan.Site) error {
	for _, site := range sites {
		if !site.HasSource() {
			return withExitCode(exitCodeMisuse,
				fmt.Errorf("this command needs a source, and site %s of the plan has none", site.Name))
		}
	}
	return nil
}
