package orchestrator

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/zorvanne/cutover/internal/base/version"
)

// versionHeader carries the feature version of the replica's build in each response.
const versionHeader = "Cutover-Version"

func addVersionHeader(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(versionHeader, strconv.Itoa(int(version.Current)))
		handler.ServeHTTP(writer, request)
	})
}

// checkReplicaVersion refuses the successful response of a replica that could not read the clusters' status.
func checkReplicaVersion(address string, response *http.Response) error {
	if err := version.CheckPeer("the orchestrator at "+address, getReplicaVersion(response),
		version.Oldest); err != nil {
		return &rejectedError{message: err.Error()}
	}
	return nil
}

// describeOlderReplica returns the suffix for a refusal by a replica that may not know the path or a field, or "".
func describeOlderReplica(address string, response *http.Response) string {
	supported := getReplicaVersion(response)
	isUnknownPath := response.StatusCode == http.StatusNotFound && supported > 0
	if response.StatusCode != http.StatusBadRequest && !isUnknownPath || supported >= version.Current {
		return ""
	}
	return fmt.Sprintf("; the orchestrator at %s supports only feature version %d; next: upgrade its replicas", address,
		supported)
}

// getReplicaVersion returns 0 for a response without the header.
func getReplicaVersion(response *http.Response) version.Number {
	supported, _ := strconv.ParseUint(response.Header.Get(versionHeader), 10, 32)
	return version.Number(supported)
}
