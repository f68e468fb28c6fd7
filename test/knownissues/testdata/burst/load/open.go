package main

import (
	"fmt"
	"sync"
	"time"
)

func init() { modes["open"] = openClients }

// openClients starts -count clients at once, and reports when all have a session.
func openClients() {
	startTime := time.Now()
	var group sync.WaitGroup
	for range *count {
		group.Go(func() { newLibraryClient(listEndpoints()...) })
	}
	group.Wait()
	fmt.Printf("%d clients opened in %v\n", *count, time.Since(startTime).Round(time.Millisecond))
	time.Sleep(time.Second)
}
