#!/usr/bin/env bash
# Commit a delivery, fit it, verify the result and publish it as OUTPUT_DIRECTORY/NIGHT.json.
#
#   nightly.sh DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT [OPTION OF `dataset commit`]...
#
# A scheduler can repeat the call after any failure. FEWROUND_CONFIG names the cluster, and
# DESIGN_FROM, if set, the approved job or result file whose levels are kept.
# Exit codes: 0 published, 3 refused, 2 usage, 1 anything else.
set -euo pipefail

if (($# < 4)); then
    echo "usage: $0 DATASET MODEL.toml OUTPUT_DIRECTORY NIGHT [COMMIT_OPTION]..." >&2
    exit 2
fi
dataset=$1 model=$2 output_directory=$3 night=$4
shift 4
result=$output_directory/$night.json
pending=$output_directory/.$night.json

mkdir -p "$output_directory"
exec 9<"$output_directory"
flock 9 # an earlier attempt may still be running

if [[ -e $result ]]; then
    echo "$result is already published"
    exit 0
fi

exit_code=0
changes=$(fewround dataset commit "$dataset" "$@") || exit_code=$?
echo "$changes"
((exit_code == 0)) || exit "$exit_code"
snapshot=$(tail -n 1 <<<"$changes" | grep -oP '^(Committed|No change to) snapshot \K\w+')

# The same inputs give the same key, so a retry waits for the job of the earlier attempt.
key=$(echo "$dataset $night $snapshot ${DESIGN_FROM:-}" | cat - "$model" | sha256sum | cut -c -32)
fewround fit "$dataset" --model "$model" --snapshot "$snapshot" --priority 100 \
    ${DESIGN_FROM:+--design-from "$DESIGN_FROM"} --idempotency-key "nightly-$key" --output "$pending"
fewround verify "$pending"

mv "$pending" "$result"
sync "$output_directory"
echo "Published $result"
