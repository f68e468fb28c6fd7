#!/usr/bin/env bash
# Usage: upgrade-restores-resumed-pause.sh PATH_TO_CUTOVER_BINARY. upgrade_restores_resumed_pause.py describes the case; CONTROL=1 omits its trigger.
script_directory=$(cd "$(dirname "$0")" && pwd)
previous_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$previous_directory"' EXIT
chmod 755 "$previous_directory"
git archive f45320d | tar -x -C "$previous_directory" && go build -C "$previous_directory" ./cmd/cutover || exit 2
CUTOVER_F45320D=$previous_directory/cutover "$script_directory/run-case.sh" "$script_directory/upgrade_restores_resumed_pause.py" "$@"
