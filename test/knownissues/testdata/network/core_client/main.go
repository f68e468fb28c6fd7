// Command core_client runs one client case. Usage: core_client V1_ENDPOINTS V2_ENDPOINTS CASE ARGUMENT...
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/zorvanne/cutover/client"
)

type result = map[string]any

var (
	cases = map[string]func(ctx context.Context, arguments []string){}
	input = bufio.NewScanner(os.Stdin)
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func parseInteger(text string) int { return requireValue(strconv.Atoi(text)) }

func printResult(fields result) { fmt.Println(string(requireValue(json.Marshal(fields)))) }

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("%.300s", err)
}

func waitForLine() { input.Scan() }

func openClient(ctx context.Context, group string) *client.Client {
	clusters := []client.Cluster{{Protocol: "v1", Endpoints: strings.Split(os.Args[1], ",")}, {Protocol: "v2", Endpoints: strings.Split(os.Args[2], ",")}}
	return requireValue(client.New(ctx, client.Config{Group: group, Clusters: clusters}))
}

func main() { cases[os.Args[3]](context.Background(), os.Args[4:]) }
