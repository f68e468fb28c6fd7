#!/usr/bin/env bash
exec "$(dirname "$0")/run-case.sh" link_loss_strands_one_side "$@"
