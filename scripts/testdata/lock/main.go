// Command lock takes a lock through the client library. check-install builds it as a separate module.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: lock SOURCE_ENDPOINTS TARGET_ENDPOINTS")
	}
	if err := takeLock(strings.Split(os.Args[1], ","), strings.Split(os.Args[2], ",")); err != nil {
		log.Fatal(err)
	}
}

func takeLock(sourceEndpoints, targetEndpoints []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	store, err := client.New(ctx, client.Config{
		Group: "group_1",
		Clusters: []client.Cluster{
			{Protocol: "v1", Endpoints: sourceEndpoints}, {Protocol: "v2", Endpoints: targetEndpoints},
		},
	})
	if err != nil {
		return err
	}
	defer store.Close()
	lease, err := store.Grant(ctx, 10*time.Second)
	if err != nil {
		return err
	}
	lock := concurrency.NewLock(lease, "/locks/install")
	token, err := lock.Lock(ctx)
	if err != nil {
		return err
	}
	fmt.Println("holding the lock with fencing token", token)
	_, err = lock.Unlock(ctx)
	return err
}
