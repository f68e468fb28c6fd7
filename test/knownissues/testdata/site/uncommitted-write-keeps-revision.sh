#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" uncommitted_write_keeps_revision "$@"
