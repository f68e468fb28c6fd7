package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func init() { modes["burst"] = watchBurst }

// watchBurst starts a watch with default options, whose consumer takes -interval for each batch. After a line on standard input
// it sends -count concurrent puts of -bytes each. It returns at the event of /watched/later, or when the watch ends.
func watchBurst() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	watch, err := newLibraryClient(listEndpoints()...).Watch(ctx, kv.Prefix("/watched"), client.WatchOptions{})
	if err != nil {
		log.Fatal(err)
	}
	var writers []*client.Client
	for range *count {
		writers = append(writers, newLibraryClient(listEndpoints()[0]))
	}
	fmt.Println("started")
	_, _ = fmt.Scanln()
	for index, writer := range writers {
		go writer.Put(ctx, fmt.Sprint("/watched/", index), make([]byte, *valueBytes))
	}
	for ; ; time.Sleep(*interval) {
		events, err := watch.Next(ctx)
		for _, event := range events {
			if fmt.Printf("%d ", event.KV.ModRevision); string(event.KV.Key) == "/watched/later" {
				fmt.Println("continued")
				return
			}
		}
		if err != nil {
			fmt.Println("ended:", err)
			return
		}
	}
}
