package orchestrator

import (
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
	supported, _ := strconv.ParseUint(response.Header.Get(versionHeader), 10, 32) // It is 0 without the header.
	if err := version.CheckPeer("the orchestrator at "+address, version.Number(supported), version.Oldest); err != nil {
		return &rejectedError{message: err.Error()}
	}
	return nil
}
